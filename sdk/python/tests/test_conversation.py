import collections
import json
from random import Random

import pytest
from outstep_service import create_random
from outstep_service.conversation import Conversation, create_claim, find_winner
from outstep_service.testing import create_request

IDS = [f"agent-{number}" for number in range(6)]


def run_lockstep(step, step_count, seed, is_visible):
    """Yield each step's requests and responses. Followed agents are always visible."""
    states = {id: {"public": None, "follows": IDS[:1] if id == IDS[1] else []} for id in IDS}
    for number in range(1, step_count + 1):
        calls = {}
        for id, state in states.items():
            neighbors = [
                {"id": other, "x": 0, "y": 0, "public": states[other]["public"]}
                for other in IDS
                if other != id and (is_visible() or other in state["follows"])
            ]
            request = create_request(id, step=number, seed=seed, neighbors=neighbors, **state)
            calls[id] = request, json.loads(json.dumps(step(request)))
        for id, (_, response) in calls.items():
            states[id] = {key: response.get(key, value) for key, value in states[id].items()}
        yield number, calls


@pytest.mark.parametrize("seed", range(5))
def test_both_agents_know_each_conversation_and_have_one_at_a_time(seed):
    published, received, waiting, random = set(), set(), set(), Random(seed)

    def step(request):
        id, number, choices = request["agent"]["id"], request["step"], create_random(request)
        conversation = Conversation(request)
        if conversation.transcript is not None:
            assert conversation.transcript[0] == id
            received.add(tuple(conversation.transcript))
        if conversation.is_waiting:
            waiting.add((id, number))
        elif conversation.invitation and choices.random() < 0.8:
            assert conversation.invitation.body == [conversation.invitation.sender, number - 1]
            conversation.publish([conversation.invitation.sender, id, number])
            published.add((conversation.invitation.sender, id, number))
        elif request["neighbors"] and number < 195 and choices.random() < 0.6:
            conversation.invite(choices.choice(request["neighbors"])["id"], [id, number])
        responses = [{}, {"idle": {"steps": 9}}, {"public": None}, {"public": {"mood": number}}]
        response = conversation.apply_to(choices.choice(responses))
        assert "idle" not in response or not conversation.is_waiting
        return response

    *_, (_, last_calls) = run_lockstep(step, 200, seed, lambda: random.random() < 0.6)
    assert len(published) > 50
    assert received == published
    assert {(sender, number) for sender, _, number in published} <= waiting
    participants = collections.Counter((id, number) for *ids, number in published for id in ids)
    assert set(participants.values()) == {1}
    for id, (request, _) in last_calls.items():
        assert request["agent"].get("follows", []) == (IDS[:1] if id == IDS[1] else [])


@pytest.mark.parametrize("seed", range(3))
def test_an_agent_keeps_the_follows_that_it_sets_during_a_conversation(seed):
    own_follows = {id: IDS[:1] if id == IDS[1] else [] for id in IDS}

    def step(request):
        id, choices, response = request["agent"]["id"], create_random(request), {}
        conversation = Conversation(request)
        assert request["agent"].get("follows", []) == own_follows[id]
        others = [other for other in IDS[:3] if other != id]
        if conversation.invitation and choices.random() < 0.5:
            conversation.publish([])
        elif not conversation.is_waiting and choices.random() < 0.6:
            conversation.invite(choices.choice(others))
        if choices.random() < 0.4:
            own_follows[id] = choices.sample(others, choices.randrange(2))
            response["follows"] = own_follows[id]
        return conversation.apply_to(response)

    assert len(list(run_lockstep(step, 200, seed, lambda: True))) == 200


def test_agents_that_invite_each_other_have_one_conversation():
    hosts = []

    def step(request):
        conversation, id = Conversation(request), request["agent"]["id"]
        if request["step"] == 1 and id in IDS[2:4]:
            conversation.invite(IDS[5 - IDS.index(id)])
        elif conversation.invitation:
            hosts.append(id)
        return conversation.apply_to({})

    list(run_lockstep(step, 3, 0, lambda: True))
    assert hosts == [IDS[3]]


def test_misuse_names_its_cause():
    neighbors = [{"id": "bo", "x": 0, "y": 0, "public": {"invitation": "to a party"}}]
    conversation = Conversation(create_request("ada", public="text", neighbors=neighbors))
    with pytest.raises(ValueError, match="no invitation"):
        conversation.publish([])
    with pytest.raises(ValueError, match="'cy' is no neighbor"):
        conversation.invite("cy")
    assert conversation.apply_to({"public": "other"}) == {"public": "other"}
    conversation.invite("bo")
    with pytest.raises(ValueError, match="already in a conversation"):
        conversation.invite("bo")
    with pytest.raises(TypeError, match="public must be a dictionary"):
        conversation.apply_to({})


def test_claimants_hold_an_object_one_at_a_time_and_in_order():
    def step(request):
        claim = (request["agent"]["public"] or {}).get("claim")
        if find_winner(request, "well") == request["agent"]["id"]:
            return {"public": None, "output": claim["step"]}
        if claim is None and create_random(request).random() < 0.5:
            return {"public": {"claim": create_claim(request, "well")}}
        assert find_winner(request, "loaf") is None
        return {}

    first_winners = set()
    for seed in range(20):
        winners = [
            (response["output"], number, id)
            for number, calls in run_lockstep(step, 30, seed, lambda: True)
            for id, (_, response) in calls.items()
            if "output" in response
        ]
        assert len({number for _, number, _ in winners}) == len(winners) > 20
        assert winners == sorted(winners)
        first_winners.add(winners[0][2])
    assert len(first_winners) > 3

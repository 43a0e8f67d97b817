"""Long memory, conversations and a shared object, without mutable state in the service."""

from random import Random

from outstep_service import Request, Response, create_random, serve_steps
from outstep_service.conversation import Conversation, create_claim, find_winner
from outstep_service.memory import MemoryStore

WORLD_SIZE, RADIUS = 20, 4  # as in porting.yaml
WELL_POSITION = (10, 10)

# Long memory: immutable files, each named by its hash. They are tiny here, so that there are some.
MEMORIES = MemoryStore("blobs", chunk_bytes=300)


def take_part(request: Request, conversation: Conversation) -> list[str]:
    """Accept an invitation, or else invite a stranger. Return the turns that the agent hears."""
    own_id = request["agent"]["id"]
    turns = conversation.transcript or []
    if conversation.invitation:
        sender, greeting = conversation.invitation
        # All turns are computed here, with your model speaking for both agents.
        new_turns = [f"{sender}: {greeting}", f"{own_id}: Pleased to meet you."]
        conversation.publish(new_turns)
        turns = turns + new_turns
    elif not conversation.is_waiting and create_random(request).random() < 0.5:
        events = [*turns, *MEMORIES.iterate_events(request["agent"]["private"])]
        known = {event.partition(":")[0] for event in events}
        if strangers := [other["id"] for other in request["neighbors"] if other["id"] not in known]:
            conversation.invite(strangers[0], "Have we met?")
    return [turn for turn in turns if not turn.startswith(f"{own_id}:")]


def draw_coordinate(random: Random, current: int, goal: int) -> int:
    """Return the next coordinate of a walk that tends toward `goal`."""
    move = random.choice([-1, 0, 1, 1 if current < goal else -1])
    return max(0, min(WORLD_SIZE - 1, current + move))


def step(request: Request) -> Response:
    agent, random, conversation = request["agent"], create_random(request), Conversation(request)
    events = take_part(request, conversation)

    # Claimants stand within half of the radius of the well, so they all see each other.
    claim = agent["public"].get("claim")
    distance = max(abs(agent["x"] - WELL_POSITION[0]), abs(agent["y"] - WELL_POSITION[1]))
    if find_winner(request, "well") == agent["id"]:
        events.append("well: Draws water.")
        claim = None
    elif not claim and distance <= RADIUS // 2 and random.random() < 0.6:
        claim = create_claim(request, "well")

    response: Response = {
        "public": {"claim": claim},
        "private": MEMORIES.append_events(agent["private"], events),
        "output": events,
    }
    if not claim:
        response["x"] = draw_coordinate(random, agent["x"], WELL_POSITION[0])
        response["y"] = draw_coordinate(random, agent["y"], WELL_POSITION[1])
    return conversation.apply_to(response)


if __name__ == "__main__":
    serve_steps(step)

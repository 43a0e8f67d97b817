"""The town of daily.py, with conversations of up to eight turns within one tick.

A tick has two steps. In the first, agents decide as in daily.py, and some invite a neighbor. In the
second, each invited agent's call computes a whole conversation.
"""

from pathlib import Path
from random import Random
from typing import Any

import daily
from daily import create_agents
from outstep_service import Idle, Neighbor, Request, Response, create_random, serve_steps
from outstep_service.conversation import Conversation

INVITATION_SHARE = 0.05  # of the decisions
MAX_TURN_COUNT = 8


async def converse(request: Request, random: Random, memories: dict[str, Any]) -> list[str]:
    """Return the turns. Each speaker's prompt has only its own memories and the turns so far."""
    speakers, turns = list(memories), list[str]()
    while len(turns) < 2 or (len(turns) < MAX_TURN_COUNT and random.random() < 0.75):
        speaker = speakers[len(turns) % 2]
        await daily.wait_for_model(request, random)  # await your model with memories[speaker]
        turns.append(f"{speaker}: {daily.compose_text(random, 32)}")
    return turns


def recall_events(request: Request) -> list[str]:
    return [entry["text"] for entry in request["agent"]["private"]["memory"][-3:]]


def remember_turns(private: dict[str, Any], tick: int, turns: list[str]) -> dict[str, Any]:
    entries = [{"step": tick, "kind": "talked", "text": turn} for turn in turns]
    return {**private, "memory": private["memory"] + entries}


async def decide(request: Request, tick: int) -> Response:
    """Return daily.py's response for `tick`, with two steps for each tick of its idle period."""
    neighbors: list[Neighbor] = [
        {**other, "public": (other["public"] or {}).get("speech")} for other in request["neighbors"]
    ]
    response = await daily.step({**request, "step": tick, "neighbors": neighbors})
    if "public" in response:
        response["public"] = {"speech": response["public"]}
    idle: Idle = response.get("idle") or {"steps": 0, "path": [], "wake": "change"}
    path = [(response["x"], response["y"]), *(point for point in idle["path"] for _ in range(2))]
    response["idle"] = {**idle, "steps": 2 * idle["steps"] + 1, "path": path}
    return response


async def step(request: Request) -> Response:
    agent, random, conversation = request["agent"], create_random(request), Conversation(request)
    tick, is_second_step = divmod(request["step"] + 1, 2)
    response: Response = {}
    if conversation.invitation:
        sender, sender_events = conversation.invitation
        memories = {sender: sender_events, agent["id"]: recall_events(request)}
        turns = await converse(request, random, memories)
        conversation.publish(turns)
        response = {"private": remember_turns(agent["private"], tick, turns), "output": turns}
    elif not is_second_step:
        response = await decide(request, tick)
        if conversation.transcript:
            turns = conversation.transcript
            response["private"] = remember_turns(response["private"], tick - 1, turns)
        if request["neighbors"] and random.random() < INVITATION_SHARE:
            conversation.invite(random.choice(request["neighbors"])["id"], recall_events(request))
    return conversation.apply_to(response)


if __name__ == "__main__":
    daily.write_agents(Path(__file__).with_name("daily-agents.jsonl"), create_agents())
    serve_steps(step, process_count=4)

"""Long memory, conversations and a shared object, without mutable state in the service."""

from typing import TypedDict

from outstep_service import Request, Response, create_random, serve_steps
from outstep_service.memory import MemoryStore

WORLD_SIZE = 20  # as in porting.yaml
WELL_ID = "well"

# Long memory: immutable files, each named by its hash. They are tiny here, so that there are some.
MEMORIES = MemoryStore("blobs", chunk_bytes=300)


# Conversations: a turn is part of the speaker's public state.


class Turn(TypedDict):
    to: str
    step: int  # tells a new turn from one that is still visible
    text: str


def receive_turns(request: Request) -> dict[str, str]:
    """Return the text of each turn addressed to the agent in the previous step, by speaker."""
    return {
        other["id"]: turn["text"]
        for other in request["neighbors"]
        if (turn := other["public"].get("turn"))
        and turn["to"] == request["agent"]["id"]
        and turn["step"] == request["step"] - 1
    }


def choose_turn(request: Request, received: dict[str, str]) -> Turn | None:
    """Answer a question, or else greet a neighbor that the agent has never heard from."""
    for speaker, text in received.items():
        if text.endswith("?"):
            return {"to": speaker, "step": request["step"], "text": "Pleased to meet you."}
    events = MEMORIES.iterate_events(request["agent"]["private"])
    known = {event.partition(":")[0] for event in events}
    for other in request["neighbors"]:
        if other["id"] != WELL_ID and other["id"] not in known:
            return {"to": other["id"], "step": request["step"], "text": "Have we met?"}
    return None


# A shared object: an agent that grants one claim at a time.


def step_well(request: Request) -> Response:
    """Keep the grant while its claim is visible, and otherwise grant the oldest claim."""
    claims = [claim for other in request["neighbors"] if (claim := other["public"].get("claim"))]
    if request["agent"]["public"]["grant"] in claims:
        return {}
    return {"public": {"grant": min(claims, key=lambda claim: claim["step"], default=None)}}


def step_resident(request: Request) -> Response:
    agent, random = request["agent"], create_random(request)
    received = receive_turns(request)
    events = [f"{speaker}: {text}" for speaker, text in received.items()]

    # A claim carries its step, so the grant of an earlier claim cannot satisfy a new one.
    claim = agent["public"].get("claim")
    well = next((other for other in request["neighbors"] if other["id"] == WELL_ID), None)
    if well and claim and well["public"]["grant"] == claim:
        events.append(f"{WELL_ID}: Draws water.")
        claim = None
    elif well and not claim and random.random() < 0.3:
        claim = {"by": agent["id"], "step": request["step"]}

    turn = choose_turn(request, received)
    response: Response = {
        "public": {"turn": turn or agent["public"].get("turn"), "claim": claim},
        "private": MEMORIES.append_events(agent["private"], events),
        "output": events,
    }
    if not claim and not turn:  # a claimant or speaker stays in view
        response["x"] = max(0, min(WORLD_SIZE - 1, agent["x"] + random.randint(-1, 1)))
        response["y"] = max(0, min(WORLD_SIZE - 1, agent["y"] + random.randint(-1, 1)))
    return response


def step(request: Request) -> Response:
    return step_well(request) if request["agent"]["id"] == WELL_ID else step_resident(request)


if __name__ == "__main__":
    serve_steps(step)

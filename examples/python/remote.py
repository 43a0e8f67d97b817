"""Patterns for effects at a distance. Each agent of remote.yaml has one of these step functions."""

from collections.abc import Callable
from typing import Any

from outstep_service import Idle, Request, Response, serve_steps

LOOKAHEAD = 4  # as in remote.yaml
UNTIL_MESSAGE: Idle = {"steps": 100_000, "wake": "message"}
OFFICE = (900, 900)
LINES = ["Hello?", "Lunch at noon?", "Gladly."]


def find_public(request: Request, agent_id: str) -> Any:
    return next(other["public"] for other in request["neighbors"] if other["id"] == agent_id)


def ride_bus(request: Request) -> Response:
    position = (request["agent"]["x"], request["agent"]["y"])
    if position == OFFICE:
        return {"room": "office", "output": "arrives", "idle": UNTIL_MESSAGE}
    path = [position] * (LOOKAHEAD - 2) + [(500, 500), OFFICE]  # waits at the stop, then rides
    return {"idle": {"steps": len(path), "path": path, "wake": "never"}}


def hold_phone_call(request: Request) -> Response:
    """A message rings. Both then follow each other, and take turns through `public`."""
    agent = request["agent"]
    if agent["id"] == "caller" and request["step"] == 1:
        return {"send": [{"to": "callee", "body": "ring"}], "follows": ["callee"]}
    if request["inbox"]:
        return {"follows": [request["inbox"][0]["from"]], "public": LINES[0], "output": LINES[0]}
    if "follows" not in agent:
        return {"idle": UNTIL_MESSAGE}
    heard = find_public(request, agent["follows"][0])
    if LINES[-1] in (heard, agent["public"]):
        return {"follows": None, "output": "hangs up", "idle": UNTIL_MESSAGE}
    reply = heard and LINES[LINES.index(heard) + 1]
    if reply == agent["public"]:
        return {"idle": {"steps": 100}}  # until the other's `public` changes
    return {"public": reply, "output": reply}


def publish_bulletin(request: Request) -> Response:
    return {"public": f"bulletin of step {request['step']}", "idle": {"steps": 9, "wake": "never"}}


def read_bulletin(request: Request) -> Response:
    return {"output": find_public(request, "radio"), "idle": {"steps": 100}}


def buy_bread(request: Request) -> Response:
    price = 1 + request["totals"].get("demand", 0)
    if price > request["agent"]["private"]["max_price"]:
        return {"counters": None}
    return {"counters": {"demand": 1}, "output": f"pays {price}"}


STEP_FUNCTIONS: dict[str, Callable[[Request], Response]] = {
    "commuter": ride_bus,
    "caller": hold_phone_call,
    "callee": hold_phone_call,
    "radio": publish_bulletin,
    "listener": read_bulletin,
    "rich-buyer": buy_bread,
    "poor-buyer": buy_bread,
}


def step(request: Request) -> Response:
    return STEP_FUNCTIONS[request["agent"]["id"]](request)


if __name__ == "__main__":
    serve_steps(step)

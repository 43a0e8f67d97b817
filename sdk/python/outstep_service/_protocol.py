"""The types of the model protocol. At run time they are plain dictionaries with any keys."""

import hashlib
import random
from collections.abc import Awaitable, Callable, Sequence
from typing import Any, Literal, TypedDict


class Neighbor(TypedDict):
    id: str
    x: int
    y: int
    public: Any


class _OptionalAgentKeys(TypedDict, total=False):
    """Each is absent while it is empty."""

    room: str
    follows: list[str]
    counters: dict[str, int]


class Agent(Neighbor, _OptionalAgentKeys):
    private: Any


class Message(TypedDict):
    to: str
    body: Any


# The class syntax cannot declare the key `from`.
ReceivedMessage = TypedDict("ReceivedMessage", {"from": str, "step": int, "body": Any})


class Input(TypedDict):
    """A value from outside the run, which was due from `step` on."""

    step: int
    body: Any


class _OptionalRequestKeys(TypedDict, total=False):
    params: Any
    inputs: list[Input]  # absent unless one is due
    # These are present if the scenario has `lookahead`. A total of 0 is absent.
    inbox: list[ReceivedMessage]
    totals: dict[str, int]


class Request(_OptionalRequestKeys):
    """The input of `step`. All states are those of `step - 1`."""

    run: str
    seed: int
    step: int
    agent: Agent
    neighbors: list[Neighbor]


class _OptionalIdleKeys(TypedDict, total=False):
    path: Sequence[Sequence[int]]
    wake: Literal["change", "message", "never"]


class Idle(_OptionalIdleKeys):
    """The agent's next `steps` steps follow `path` and need no call."""

    steps: int


class Child(TypedDict, total=False):
    """A first state. An omitted position or room is the parent's new one."""

    x: int
    y: int
    public: Any
    private: Any
    room: str | None
    follows: Sequence[str] | None
    counters: dict[str, int] | None


class Response(Child, total=False):
    """The agent's next state. An omitted part of the state keeps its value."""

    output: Any
    send: Sequence[Message]
    usage: dict[str, float]
    idle: Idle
    spawn: Sequence[Child]
    remove: bool


StepFunction = Callable[[Request], Response | Awaitable[Response]]


class TemporaryError(Exception):
    """A failure such as a rate limit. The step is retried, and costs only its `report_usage`."""


def create_random(request: Request) -> random.Random:
    """Return a generator that yields the same numbers in every attempt at this agent step."""
    return random.Random(f"{request['seed']}/{request['step']}/{request['agent']['id']}")


def derive_child_id(request: Request, index: int) -> str:
    """Return the id of the child at `index` in the `spawn` of the response to `request`."""
    key = f"{request['agent']['id']}\0{request['step']}\0{index}"
    return f"{request['step']}-{hashlib.sha256(key.encode()).hexdigest()[:20]}"

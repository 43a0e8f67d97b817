"""The types of the model protocol. At run time they are plain dictionaries with any keys."""

import random
from collections.abc import Awaitable, Callable, Sequence
from typing import Any, Literal, TypedDict


class Neighbor(TypedDict):
    id: str
    x: int
    y: int
    public: Any


class Agent(Neighbor):
    private: Any


class _OptionalRequestKeys(TypedDict, total=False):
    params: Any


class Request(_OptionalRequestKeys):
    """The input of `step`. All states are those of `step - 1`."""

    run: str
    seed: int
    step: int
    agent: Agent
    neighbors: list[Neighbor]


class _OptionalIdleKeys(TypedDict, total=False):
    path: Sequence[Sequence[int]]
    wake: Literal["change", "never"]


class Idle(_OptionalIdleKeys):
    """The agent's next `steps` steps follow `path` and need no call."""

    steps: int


class Response(TypedDict, total=False):
    """The agent's next state. An omitted x, y, public or private keeps its value."""

    x: int
    y: int
    public: Any
    private: Any
    output: Any
    usage: dict[str, float]
    idle: Idle


StepFunction = Callable[[Request], Response | Awaitable[Response]]


class TemporaryError(Exception):
    """A failure that costs nothing, such as a rate limit. The step is retried without limit."""


def create_random(request: Request) -> random.Random:
    """Return a generator that yields the same numbers in every attempt at this agent step."""
    return random.Random(f"{request['seed']}/{request['step']}/{request['agent']['id']}")

"""Serve a step function over outstep's model protocol.

A step may depend only on its request. It must keep no mutable state, and must not read the
snapshots or records of its own run: a fork with `reuse` would then diverge without an error.
"""

from ._command import serve_steps
from ._execution import raise_if_canceled
from ._protocol import (
    Agent,
    Idle,
    Message,
    Neighbor,
    ReceivedMessage,
    Request,
    Response,
    StepFunction,
    TemporaryError,
    create_random,
)

__all__ = [
    "Agent",
    "Idle",
    "Message",
    "Neighbor",
    "ReceivedMessage",
    "Request",
    "Response",
    "StepFunction",
    "TemporaryError",
    "create_random",
    "raise_if_canceled",
    "serve_steps",
]

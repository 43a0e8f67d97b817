"""Serve a step function over outstep's model protocol.

A step may depend only on its request. It must keep no mutable state, and must not read the
snapshots or records of its own run: a fork with `reuse` would then diverge without an error.
"""

from ._attempt import Attempt, get_attempt, raise_if_canceled, report_usage
from ._command import serve_steps
from ._protocol import (
    Agent,
    Child,
    Idle,
    Input,
    Message,
    Neighbor,
    ReceivedMessage,
    Request,
    Response,
    StepFunction,
    TemporaryError,
    create_random,
    derive_child_id,
)

__all__ = [
    "Agent",
    "Attempt",
    "Child",
    "Idle",
    "Input",
    "Message",
    "Neighbor",
    "ReceivedMessage",
    "Request",
    "Response",
    "StepFunction",
    "TemporaryError",
    "create_random",
    "derive_child_id",
    "get_attempt",
    "raise_if_canceled",
    "report_usage",
    "serve_steps",
]

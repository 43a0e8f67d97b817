"""One invocation of the step function, from the request body to the HTTP reply."""

import asyncio
import contextvars
import inspect
import logging
from dataclasses import dataclass
from http import HTTPStatus
from typing import NamedTuple, cast

from ._codec import decode_json, encode_json
from ._protocol import Request, StepFunction, TemporaryError
from ._threads import ThreadPool

logger = logging.getLogger(__package__)


class Reply(NamedTuple):
    status: int
    body: bytes


def create_error_reply(status: HTTPStatus, message: str) -> Reply:
    return Reply(status.value, encode_json({"error": message}))


@dataclass(slots=True)
class Cancellation:
    is_requested: bool = False
    is_in_thread: bool = False  # a thread cannot be interrupted


current_cancellation: contextvars.ContextVar[Cancellation] = contextvars.ContextVar("cancellation")


def raise_if_canceled() -> None:
    """End a `def` step if no worker waits for it any longer. Call it between two model calls."""
    cancellation = current_cancellation.get(None)
    if cancellation is not None and cancellation.is_requested:
        raise asyncio.CancelledError


class StepExecutor:
    """Runs an `async def` step on the event loop, and any other in a thread."""

    def __init__(self, step: StepFunction) -> None:
        self._step = step
        self._threads = ThreadPool()
        self.uses_threads = not any(map(inspect.iscoroutinefunction, (step, type(step).__call__)))

    async def call_step(self, request: Request, cancellation: Cancellation) -> bytes:
        """Return the encoded response, or raise what the step raises."""
        current_cancellation.set(cancellation)
        if self.uses_threads:
            cancellation.is_in_thread = True
            response = await self._threads.run_job(self._step, request)
            cancellation.is_in_thread = False
        else:
            response = self._step(request)
        # A lambda or a decorator around an `async def` step returns a coroutine from its thread.
        if not isinstance(response, dict) and inspect.isawaitable(response):
            response = await response
        return encode_json(response)

    async def compute_reply(self, body: bytes, cancellation: Cancellation) -> Reply:
        """Return the reply to a request body. Only a requested cancellation raises."""
        try:
            request = decode_json(body)
        except (ValueError, RecursionError) as error:
            return create_error_reply(HTTPStatus.BAD_REQUEST, f"malformed request body: {error}")
        if not isinstance(request, dict):
            return create_error_reply(HTTPStatus.BAD_REQUEST, "the body must be a JSON object")
        try:
            return Reply(200, await self.call_step(cast(Request, request), cancellation))
        except TemporaryError as error:
            return create_error_reply(HTTPStatus.SERVICE_UNAVAILABLE, str(error))
        except BaseException as error:  # sys.exit in one step must not end the other calls
            if cancellation.is_requested and isinstance(error, asyncio.CancelledError):
                raise
            logger.exception("The step function failed on the request %r", body[:200])
            return create_error_reply(HTTPStatus.UNPROCESSABLE_ENTITY, repr(error))

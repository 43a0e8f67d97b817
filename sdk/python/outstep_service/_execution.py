"""One invocation of the step function, from the request body to the HTTP reply."""

import asyncio
import inspect
import logging
from collections.abc import Callable
from http import HTTPStatus
from typing import Any, NamedTuple, cast

from ._attempt import CallState, current_call
from ._codec import decode_json, encode_json
from ._protocol import Request, StepFunction, TemporaryError
from ._threads import ThreadPool

logger = logging.getLogger(__package__)

# A worker reads only the first 64 KiB of an error, which must be complete for its usage to count.
_MAX_MESSAGE_LENGTH = 4096


class Reply(NamedTuple):
    status: int
    body: bytes
    service_version: bytes = b""


def create_error_reply(
    status: HTTPStatus, message: str, usage: dict[str, float] | None = None
) -> Reply:
    body = {"error": message[:_MAX_MESSAGE_LENGTH], **({"usage": dict(usage)} if usage else {})}
    return Reply(status.value, encode_json(body))


def _add_usage(response: Any, usage: dict[str, float]) -> Any:
    """Return a copy of `response` whose usage includes `usage`."""
    if not isinstance(response, dict):
        raise TypeError(f"a step must return a dictionary, got {type(response).__name__}")
    totals = dict(usage)
    for name, amount in (response.get("usage") or {}).items():
        totals[name] = totals.get(name, 0) + amount
    return {**response, "usage": totals}


class StepExecutor:
    """Runs an `async def` step on the event loop, and any other in a thread."""

    def __init__(self, step: StepFunction, get_version: Callable[[], str] = str) -> None:
        self._step = step
        self._get_version = get_version
        self._threads = ThreadPool()
        self.uses_threads = not any(map(inspect.iscoroutinefunction, (step, type(step).__call__)))

    async def call_step(self, request: Request, state: CallState) -> bytes:
        """Return the encoded response, or raise what the step raises."""
        current_call.set(state)
        if self.uses_threads:
            state.is_in_thread = True
            response = await self._threads.run_job(self._step, request)
            state.is_in_thread = False
        else:
            response = self._step(request)
        # A lambda or a decorator around an `async def` step returns a coroutine from its thread.
        if not isinstance(response, dict) and inspect.isawaitable(response):
            response = await response
        return encode_json(_add_usage(response, state.usage) if state.usage else response)

    async def compute_reply(self, body: bytes, state: CallState) -> Reply:
        """Return the reply to a request body. Only a requested cancellation raises."""
        try:
            request = decode_json(body)
        except (ValueError, RecursionError) as error:
            return create_error_reply(HTTPStatus.BAD_REQUEST, f"malformed request body: {error}")
        if not isinstance(request, dict):
            return create_error_reply(HTTPStatus.BAD_REQUEST, "the body must be a JSON object")
        try:
            response = await self.call_step(cast(Request, request), state)
        except TemporaryError as error:
            return create_error_reply(HTTPStatus.SERVICE_UNAVAILABLE, str(error), state.usage)
        except BaseException as error:  # sys.exit in one step must not end the other calls
            if state.is_canceled and isinstance(error, asyncio.CancelledError):
                raise
            logger.exception("The step function failed on the request %r", body[:200])
            return create_error_reply(HTTPStatus.UNPROCESSABLE_ENTITY, repr(error), state.usage)
        return Reply(200, response, (state.service_version or self._get_version()).encode())

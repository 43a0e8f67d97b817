"""The calls of one process: joining by idempotency key, and cancellation after a disconnect."""

import asyncio
import time
from dataclasses import dataclass
from http import HTTPStatus
from typing import Any

from ._attempt import CallState
from ._capacity import Capacity
from ._claims import Claims
from ._execution import Reply, StepExecutor, create_error_reply
from ._http import Connection
from ._settings import Settings

# How long a response that a worker may have missed stays available to a retry.
_RETENTION_SECONDS = 60

# Status 500 counts as billed, which a partly executed call may be.
_CANCELED_REPLY = create_error_reply(HTTPStatus.INTERNAL_SERVER_ERROR, "the call was canceled")


@dataclass(slots=True, eq=False)
class Call:
    """One invocation of the step function, shared by all attempts that have its key."""

    key: bytes | None
    task: asyncio.Task[Any]  # of the first attempt, which outlives its connection
    start_time: float
    state: CallState
    connected_attempt_count: int = 1
    reply: Reply | None = None
    completion: asyncio.Event | None = None  # created by the first attempt that joins
    # Runs only while no attempt is connected. It cancels a running call, or removes a finished one.
    timer: asyncio.TimerHandle | None = None

    def stop_timer(self) -> None:
        if self.timer is not None:
            self.timer.cancel()
            self.timer = None


class CallTable:
    """A worker closes its connection before it retries, so a call must outlive its last attempt.

    With several processes, this process holds the claim of exactly the keys in the table.
    """

    def __init__(
        self, executor: StepExecutor, capacity: Capacity, claims: Claims | None, settings: Settings
    ) -> None:
        self._executor = executor
        self._capacity = capacity
        self._claims = claims
        self._settings = settings
        self._loop = asyncio.get_running_loop()
        self._calls_by_key: dict[bytes, Call] = {}
        self._running_calls: set[Call] = set()

    async def join_call(self, key: bytes) -> Reply | None:
        """Return the reply of the call with `key`. If there is none, return None at once."""
        call = self._calls_by_key.get(key)
        if call is None:
            return None
        call.stop_timer()
        if call.reply is not None:
            self._remove_call(call)
            return call.reply
        age_seconds = time.monotonic() - call.start_time
        if call.connected_attempt_count == 0 and age_seconds >= self._settings.max_join_age_seconds:
            # If every retry joined a call that hangs, its step could never succeed.
            self._cancel_call(call)
            self._remove_call(call)
            return None
        call.state.is_canceled = False
        call.connected_attempt_count += 1
        call.completion = call.completion or asyncio.Event()
        try:
            await call.completion.wait()
        finally:
            self._detach_attempt(call)
        return call.reply

    async def run_call(
        self, key: bytes | None, headers: dict[bytes, bytes], body: bytes, connection: Connection
    ) -> Reply | None:
        """Run a new call, or return None if this or another process has one with `key`."""
        if key in self._calls_by_key:
            return None
        if key is not None and self._claims is not None and not self._claims.acquire_key(key):
            return None
        task = asyncio.current_task(self._loop)
        assert task is not None
        call = Call(key, task, time.monotonic(), CallState(headers))
        if key is not None:
            self._calls_by_key[key] = call
        if (reason := self._capacity.get_refusal_reason(len(self._running_calls))) is not None:
            self._remove_call(call)
            return create_error_reply(HTTPStatus.SERVICE_UNAVAILABLE, reason)
        connection.on_disconnect = lambda: self._detach_attempt(call)
        self._running_calls.add(call)
        reply = _CANCELED_REPLY
        try:
            reply = await self._executor.compute_reply(body, call.state)
        finally:
            self._finish_call(call, reply)
        return reply

    def cancel_calls(self) -> None:
        """Cancel every call without waiting for its thread."""
        for call in self._running_calls:
            call.state.is_canceled = True
            call.task.cancel()

    def _detach_attempt(self, call: Call) -> None:
        call.connected_attempt_count -= 1
        if call.connected_attempt_count == 0 and call.reply is None:
            delay = 0 if call.key is None else self._settings.cancel_delay_seconds
            call.timer = self._loop.call_later(delay, self._cancel_call, call)

    def _finish_call(self, call: Call, reply: Reply) -> None:
        self._running_calls.remove(call)
        call.state.has_ended = True
        call.stop_timer()
        call.reply = reply
        if call.completion is not None:
            call.completion.set()
        # A joined call has outlasted a timeout, and the next may expire while the reply is sent.
        is_delivered = call.connected_attempt_count > 0 and call.completion is None
        if is_delivered or reply.status != HTTPStatus.OK:
            self._remove_call(call)
        elif call.key is not None:
            call.timer = self._loop.call_later(_RETENTION_SECONDS, self._remove_call, call)

    def _cancel_call(self, call: Call) -> None:
        """A thread continues in any case, so its call stays available for joining."""
        call.state.is_canceled = True
        if not call.state.is_in_thread:
            call.task.cancel()
            self._remove_call(call)

    def _remove_call(self, call: Call) -> None:
        if call.key is not None and self._calls_by_key.get(call.key) is call:
            del self._calls_by_key[call.key]
            if self._claims is not None:
                self._claims.release_key(call.key)

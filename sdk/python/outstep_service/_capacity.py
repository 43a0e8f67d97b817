"""Decides whether a process can finish one more call."""

import asyncio
import resource
import sys
import time

# The usual soft limit is 1,024 or less. macOS refuses a limit above OPEN_MAX.
_TARGET_DESCRIPTOR_LIMIT = 10_240 if sys.platform == "darwin" else 65_536
# For lock files, the program's own files and the connections that only receive a 503.
_RESERVED_DESCRIPTOR_COUNT = 256
SPARE_CONNECTION_COUNT = 64
# A thread takes three memory mappings, and Linux allows a process 65,530 by default.
MAX_THREAD_COUNT = 10_000

_HEARTBEAT_SECONDS = 0.1
# Well below the default model.timeout, and above the lag of starting thousands of threads.
_MAX_LAG_SECONDS = 10.0


def raise_descriptor_limit() -> int:
    """Raise the limit on open files, and return the number of calls that it covers.

    A call needs two descriptors: the worker's connection, and the step's connection to its model.
    """
    soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    limit = _TARGET_DESCRIPTOR_LIMIT
    if hard_limit != resource.RLIM_INFINITY:
        limit = min(limit, hard_limit)
    if soft_limit != resource.RLIM_INFINITY and soft_limit < limit:
        resource.setrlimit(resource.RLIMIT_NOFILE, (limit, hard_limit))
    return max(1, (limit - _RESERVED_DESCRIPTOR_COUNT) // 2)


class Capacity:
    def __init__(self, max_call_count: int) -> None:
        self.is_draining = False
        self._max_call_count = max_call_count
        self._loop = asyncio.get_running_loop()
        self._record_heartbeat()

    def get_refusal_reason(self, running_call_count: int) -> str | None:
        """Return why no call may start now, or None."""
        if self.is_draining:
            return "the service is shutting down"
        if running_call_count >= self._max_call_count:
            return (
                f"the service process is at its limit of {self._max_call_count} concurrent calls; "
                "raise --processes, --max-calls or the hard limit on open files (ulimit -Hn)"
            )
        lag_seconds = time.monotonic() - self._heartbeat_time
        if lag_seconds > _MAX_LAG_SECONDS:
            return (
                f"the service's event loop is {lag_seconds:.0f} s behind; "
                "remove blocking calls from an async step, or raise --processes"
            )
        return None

    def _record_heartbeat(self) -> None:
        self._heartbeat_time = time.monotonic()
        self._loop.call_later(_HEARTBEAT_SECONDS, self._record_heartbeat)

"""Threads for blocking step functions."""

import asyncio
import collections
import contextvars
import queue
import threading
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

from ._protocol import TemporaryError


@dataclass(slots=True)
class _Job:
    function: Callable[[Any], Any]
    argument: Any
    context: contextvars.Context
    completion: asyncio.Future[None]
    result: Any = None
    error: BaseException | None = None


class ThreadPool:
    """Gives each unfinished job its own thread.

    Unlike ThreadPoolExecutor, it refuses a job whose thread cannot start before it queues the job,
    and a job that hangs does not keep the process from exiting.
    """

    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._idle_thread_count = 0  # only the event loop's thread uses it
        self._new_jobs: queue.SimpleQueue[_Job] = queue.SimpleQueue()
        self._finished_jobs: collections.deque[_Job] = collections.deque()
        self._is_delivery_scheduled = False

    async def run_job(self, function: Callable[[Any], Any], argument: Any) -> Any:
        """Return `function(argument)`. Raise TemporaryError if no thread is available."""
        if self._idle_thread_count > 0:
            self._idle_thread_count -= 1
        else:
            try:
                threading.Thread(target=self._process_jobs, daemon=True).start()
            except RuntimeError as error:
                raise TemporaryError(f"the service is overloaded: {error}") from error
        job = _Job(function, argument, contextvars.copy_context(), self._loop.create_future())
        self._new_jobs.put(job)
        await job.completion
        if job.error is not None:
            raise job.error
        return job.result

    def _process_jobs(self) -> None:
        while True:
            self._execute_job(self._new_jobs.get())

    def _execute_job(self, job: _Job) -> None:
        try:
            job.result = job.context.run(job.function, job.argument)
        except BaseException as error:
            job.error = error
        # The append precedes the test, and _deliver_results clears the flag before it drains.
        # So a set flag means that a delivery will still see this job.
        self._finished_jobs.append(job)
        if not self._is_delivery_scheduled and not self._loop.is_closed():
            self._is_delivery_scheduled = True
            self._loop.call_soon_threadsafe(self._deliver_results)

    def _deliver_results(self) -> None:
        self._is_delivery_scheduled = False
        while self._finished_jobs:
            completion = self._finished_jobs.popleft().completion
            self._idle_thread_count += 1
            if not completion.cancelled():
                completion.set_result(None)

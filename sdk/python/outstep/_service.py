"""Serves the step functions of a cluster's runs from threads of this process."""

import asyncio
import concurrent.futures
import inspect
import socket
import threading
from collections.abc import Awaitable

import uvloop
from outstep_service import Request, Response, StepFunction, TemporaryError
from outstep_service._attempt import current_call
from outstep_service._capacity import raise_descriptor_limit
from outstep_service._listeners import open_listeners
from outstep_service._server import StepServer
from outstep_service._settings import Settings

from ._function_version import FunctionVersion


class StepService:
    """One URL serves all runs, since they share this interpreter's capacity."""

    def __init__(self, host: str) -> None:
        # The function of each run, by id.
        self.steps: dict[str, tuple[StepFunction, FunctionVersion]] = {}
        listeners = open_listeners(host, 0)
        port = listeners[0].getsockname()[1]
        self.url = f"http://{f'[{host}]' if ':' in host else host}:{port}/step"
        settings = Settings(
            host=host,
            port=port,
            process_count=1,
            max_call_count=None,
            cancel_delay_seconds=5,
            max_join_age_seconds=300,
            descriptor_call_limit=raise_descriptor_limit(),
        )
        self._stop: concurrent.futures.Future[None] = concurrent.futures.Future()
        self._thread = threading.Thread(
            target=lambda: uvloop.run(self._serve_calls(settings, listeners)), daemon=True
        )
        self._thread.start()

    def stop_serving(self) -> None:
        """Wait for the calls that a worker still awaits."""
        self._stop.set_result(None)
        self._thread.join()

    async def _serve_calls(self, settings: Settings, listeners: list[socket.socket]) -> None:
        server = StepServer(self._call_step, settings, listeners, lambda: "")
        await asyncio.wrap_future(self._stop)
        await server.drain_calls(abort=asyncio.Event())

    def _call_step(self, request: Request) -> Response | Awaitable[Response]:
        if request["run"] not in self.steps:  # its process has ended, and this one has the port
            raise TemporaryError(f"run {request['run']!r} must be submitted again with step=")
        step, version = self.steps[request["run"]]
        call = current_call.get()

        def add_version(response: Response) -> Response:
            """A variable may have been reassigned during the call."""
            call.service_version = version.get_value()
            return response

        async def await_response(pending: Awaitable[Response]) -> Response:
            return add_version(await pending)

        response = step(request)
        return await_response(response) if inspect.isawaitable(response) else add_version(response)

"""Accepts HTTP connections up to a limit."""

import asyncio
import socket
from collections.abc import Awaitable, Callable
from typing import Any

from aiohttp import web

# Linux lowers a backlog to net.core.somaxconn, by default 4,096. A connection that overflows it can
# look established to its worker and then fail as a billed call. So several sockets share the port.
_BACKLOG = 65_535
_LISTENER_COUNT = 8

_MAX_REQUEST_BYTES = 1 << 30
# A worker closes an idle connection after 1.5 s. A request that crossed our close would be lost.
_KEEPALIVE_SECONDS = 75
_ACCEPT_BATCH_SIZE = 16  # small, so that a burst is spread over the processes
_ACCEPT_RETRY_SECONDS = 0.01


def open_listeners(host: str, port: int) -> list[socket.socket]:
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    # This fails if another service has the port. With SO_REUSEPORT, both would receive calls.
    with socket.socket(family) as probe:
        probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        probe.bind((host, port))
        address = probe.getsockname()
    return [
        socket.create_server(address, family=family, backlog=_BACKLOG, reuse_port=True)
        for _ in range(_LISTENER_COUNT)
    ]


class BoundedServer(web.Server):
    """Leaves connections above `max_connection_count` in the backlog, or to another process.

    The event loop's own listener accepts until no descriptor is left. The running steps could then
    not reach their model, and it would reset further connections, which counts as a billed failure.
    """

    def __init__(
        self,
        handler: Callable[[web.BaseRequest], Awaitable[web.Response]],
        on_disconnect: Callable[[web.RequestHandler], None],
        listeners: list[socket.socket],
        max_connection_count: int,
    ) -> None:
        super().__init__(
            handler,
            request_factory=self._create_request,
            access_log=None,
            keepalive_timeout=_KEEPALIVE_SECONDS,
        )
        self._event_loop = asyncio.get_running_loop()
        self._on_disconnect = on_disconnect
        self._listeners = listeners
        self._free_connection_count = max_connection_count
        self._setup_tasks: set[asyncio.Task[Any]] = set()
        for listener in listeners:
            listener.setblocking(False)
            self._resume_accepting(listener)

    def close_listeners(self) -> None:
        for listener in self._listeners:
            self._event_loop.remove_reader(listener.fileno())
            listener.close()
        self._listeners = []

    def connection_lost(
        self, handler: web.RequestHandler, exc: BaseException | None = None
    ) -> None:
        self._free_connection_count += 1
        self._on_disconnect(handler)
        super().connection_lost(handler, exc)

    def _create_request(
        self, message: Any, payload: Any, protocol: Any, writer: Any, task: Any
    ) -> web.BaseRequest:
        loop = self._event_loop
        return web.BaseRequest(
            message, payload, protocol, writer, task, loop, client_max_size=_MAX_REQUEST_BYTES
        )

    def _accept_connections(self, listener: socket.socket) -> None:
        if self._free_connection_count == 0:
            self._pause_accepting(listener)
        for _ in range(min(self._free_connection_count, _ACCEPT_BATCH_SIZE)):
            try:
                connection = listener.accept()[0]
            except BlockingIOError:
                return
            except OSError:  # the client has aborted, or the steps have used up the descriptors
                self._pause_accepting(listener)
                return
            self._free_connection_count -= 1
            task = asyncio.create_task(self._event_loop.connect_accepted_socket(self, connection))
            self._setup_tasks.add(task)
            task.add_done_callback(self._setup_tasks.remove)

    def _pause_accepting(self, listener: socket.socket) -> None:
        self._event_loop.remove_reader(listener.fileno())
        self._event_loop.call_later(_ACCEPT_RETRY_SECONDS, self._resume_accepting, listener)

    def _resume_accepting(self, listener: socket.socket) -> None:
        if listener in self._listeners:
            self._event_loop.add_reader(listener.fileno(), self._accept_connections, listener)

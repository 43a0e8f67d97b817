"""Opens the port, and accepts connections up to a limit."""

import asyncio
import socket
from collections.abc import Callable
from typing import Any

from ._vacancy import Vacancy

# Linux lowers a backlog to net.core.somaxconn, by default 4,096. A connection that overflows it can
# look established to its worker and then fail as a billed call. So several sockets share the port.
_BACKLOG = 65_535
_LISTENER_COUNT = 8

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


class Acceptor:
    """Leaves a connection in the backlog if this process should not take it.

    At `max_call_count` connections, it defers to a process with room, so a service refuses calls
    only when all its processes are full. At `max_connection_count` it stops. The event loop's own
    listener would accept until no descriptor is left. The running steps could then not reach their
    model, and it would reset further connections, which counts as a billed failure.
    """

    def __init__(
        self,
        listeners: list[socket.socket],
        create_protocol: Callable[[Callable[[], None]], asyncio.Protocol],
        max_call_count: int,
        max_connection_count: int,
        vacancy: Vacancy | None,
    ) -> None:
        """`create_protocol` receives a function to call when its connection closes."""
        self.connection_count = 0
        self._loop = asyncio.get_running_loop()
        self._listeners = listeners
        self._create_protocol = lambda: create_protocol(self._release_connection)
        self._max_call_count = max_call_count
        self._max_connection_count = max_connection_count
        self._vacancy = vacancy
        self._setup_tasks: set[asyncio.Task[Any]] = set()
        for listener in listeners:
            listener.setblocking(False)
            self._resume_accepting(listener)

    def close_listeners(self) -> None:
        for listener in self._listeners:
            self._loop.remove_reader(listener.fileno())
            listener.close()
        self._listeners = []

    def _may_accept(self) -> bool:
        if self.connection_count < self._max_call_count:
            return True
        has_vacant_peer = self._vacancy is not None and self._vacancy.has_vacant_peer()
        return self.connection_count < self._max_connection_count and not has_vacant_peer

    def _accept_connections(self, listener: socket.socket) -> None:
        for _ in range(_ACCEPT_BATCH_SIZE):
            try:
                connection = listener.accept()[0] if self._may_accept() else None
            except BlockingIOError:
                return
            except OSError:  # the client has aborted, or the steps have used up the descriptors
                connection = None
            if connection is None:
                self._loop.remove_reader(listener.fileno())
                self._loop.call_later(_ACCEPT_RETRY_SECONDS, self._resume_accepting, listener)
                return
            self._register_connection(connection)

    def _register_connection(self, connection: socket.socket) -> None:
        self.connection_count += 1
        if self._vacancy is not None and self.connection_count == self._max_call_count:
            self._vacancy.set_vacant(False)
        setup = self._loop.connect_accepted_socket(self._create_protocol, connection)
        task = self._loop.create_task(setup)
        self._setup_tasks.add(task)
        task.add_done_callback(self._setup_tasks.remove)

    def _release_connection(self) -> None:
        if self._vacancy is not None and self.connection_count == self._max_call_count:
            self._vacancy.set_vacant(True)
        self.connection_count -= 1

    def _resume_accepting(self, listener: socket.socket) -> None:
        if listener in self._listeners:
            self._loop.add_reader(listener.fileno(), self._accept_connections, listener)

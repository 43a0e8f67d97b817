"""The HTTP service of one process."""

import asyncio
import socket
import threading
from collections.abc import Callable
from dataclasses import dataclass
from http import HTTPStatus
from pathlib import Path

from ._attempt import serving_threads
from ._calls import CallTable
from ._capacity import MAX_THREAD_COUNT, SPARE_CONNECTION_COUNT, Capacity
from ._claims import Claims
from ._execution import Reply, StepExecutor, create_error_reply
from ._http import Connection, HttpServer
from ._listeners import Acceptor
from ._peers import get_socket_path, join_peer_call, serve_peer
from ._protocol import StepFunction
from ._settings import Settings
from ._vacancy import Vacancy

_POLL_SECONDS = 0.01
_MAX_KEY_BYTES = 4096


@dataclass(frozen=True)
class Membership:
    """The identity of one process among several, and the directory of their locks and sockets."""

    directory: Path
    process_index: int


class StepServer:
    def __init__(
        self,
        step: StepFunction,
        settings: Settings,
        listeners: list[socket.socket],
        get_version: Callable[[], str],
        membership: Membership | None = None,
    ) -> None:
        """`get_version` returns the current service version, or "" to send none."""
        serving_threads.add(threading.current_thread())
        executor = StepExecutor(step, get_version)
        call_limit = settings.descriptor_call_limit
        default_call_count = (
            min(call_limit, MAX_THREAD_COUNT) if executor.uses_threads else call_limit
        )
        max_call_count = settings.max_call_count or default_call_count
        self._membership = membership
        self._peer_count = 0
        self._claims, vacancy = None, None
        if membership is not None:
            self._claims = Claims(membership.directory, membership.process_index)
            vacancy = Vacancy(membership.directory)
        self._capacity = Capacity(max_call_count)
        self._calls = CallTable(executor, self._capacity, self._claims, settings)
        self._http = HttpServer(self._handle_request)
        max_connection_count = call_limit + SPARE_CONNECTION_COUNT
        self._acceptor = Acceptor(
            listeners, self._http.create_connection, max_call_count, max_connection_count, vacancy
        )

    async def listen_for_peers(self) -> asyncio.Server:
        assert self._membership is not None
        return await asyncio.start_unix_server(
            self._serve_peer,
            get_socket_path(self._membership.directory, self._membership.process_index),
            backlog=socket.SOMAXCONN,
        )

    async def drain_calls(self, abort: asyncio.Event) -> None:
        """Refuse new calls, and return once every waiting attempt has its reply, or on `abort`."""
        self._capacity.is_draining = True
        self._acceptor.close_listeners()
        while self._acceptor.connection_count + self._peer_count > 0:
            if abort.is_set():
                self._http.abort_connections()
            else:
                self._http.close_connections()
            await asyncio.sleep(_POLL_SECONDS)
        self._calls.cancel_calls()

    async def _serve_peer(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._peer_count += 1
        try:
            await serve_peer(self._calls, reader, writer)
        finally:
            self._peer_count -= 1

    async def _handle_request(
        self, connection: Connection, method: str, headers: dict[bytes, bytes], body: bytes
    ) -> Reply:
        key = headers.get(b"idempotency-key") or None
        if b"origin" in headers:  # a web page must not be able to cause paid calls
            return create_error_reply(HTTPStatus.FORBIDDEN, "browser requests are refused")
        if method != "POST":
            return create_error_reply(HTTPStatus.NOT_IMPLEMENTED, "the method must be POST")
        if key is not None and len(key) > _MAX_KEY_BYTES:
            reason = f"Idempotency-Key exceeds {_MAX_KEY_BYTES} bytes"
            return create_error_reply(HTTPStatus.BAD_REQUEST, reason)
        while (reply := await self._calls.run_call(key, headers, body, connection)) is None:
            task = asyncio.current_task()
            assert task is not None and key is not None
            connection.on_disconnect = task.cancel
            if reply := await self._calls.join_call(key) or await self._join_owner(key):
                break
            await asyncio.sleep(_POLL_SECONDS)  # the key has been released, or its owner is dying
        return reply

    async def _join_owner(self, key: bytes) -> Reply | None:
        if self._claims is None or (owner_index := self._claims.find_owner(key)) is None:
            return None
        assert self._membership is not None
        return await join_peer_call(get_socket_path(self._membership.directory, owner_index), key)

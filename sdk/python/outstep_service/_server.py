"""The HTTP service of one process."""

import asyncio
import functools
import socket
from dataclasses import dataclass
from http import HTTPStatus
from pathlib import Path

from aiohttp import web

from ._calls import Attempt, CallTable
from ._capacity import MAX_THREAD_COUNT, SPARE_CONNECTION_COUNT, Capacity
from ._claims import Claims
from ._connections import BoundedServer
from ._execution import Reply, StepExecutor, create_error_reply
from ._peers import KEY_HEADER, get_socket_path, handle_peer_request, join_peer_call
from ._protocol import StepFunction
from ._settings import Settings

_POLL_SECONDS = 0.01
_FLUSH_TIMEOUT_SECONDS = 5
_RESPONSE_HEADERS = {"Content-Type": "application/json"}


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
        membership: Membership | None = None,
    ) -> None:
        executor = StepExecutor(step)
        call_limit = settings.descriptor_call_limit
        default_call_count = (
            min(call_limit, MAX_THREAD_COUNT) if executor.uses_threads else call_limit
        )
        self._membership = membership
        self._claims = (
            Claims(membership.directory, membership.process_index) if membership else None
        )
        self._capacity = Capacity(settings.max_call_count or default_call_count)
        self._calls = CallTable(executor, self._capacity, self._claims, settings)
        self._http_server = BoundedServer(
            self._handle_request,
            self._handle_disconnect,
            listeners,
            call_limit + SPARE_CONNECTION_COUNT,
        )
        self._attempts_by_connection: dict[web.RequestHandler, Attempt] = {}

    async def listen_for_peers(self) -> asyncio.Server:
        assert self._membership is not None
        handler = functools.partial(handle_peer_request, self._calls)
        return await asyncio.get_running_loop().create_unix_server(
            web.Server(handler, handler_cancellation=True, access_log=None),
            get_socket_path(self._membership.directory, self._membership.process_index),
            backlog=socket.SOMAXCONN,
        )

    async def drain_calls(self, abort: asyncio.Event) -> None:
        """Refuse new calls, and return once every waiting attempt has its reply, or on `abort`."""
        self._capacity.is_draining = True
        self._http_server.close_listeners()
        while self._attempts_by_connection and not abort.is_set():
            await asyncio.sleep(_POLL_SECONDS)
        self._calls.cancel_calls()
        if not abort.is_set():
            self._http_server.pre_shutdown()
            await self._http_server.shutdown(_FLUSH_TIMEOUT_SECONDS)

    async def _handle_request(self, request: web.BaseRequest) -> web.Response:
        key = request.headers.get(KEY_HEADER) or None
        if "Origin" in request.headers:  # a web page must not be able to cause paid calls
            reply = create_error_reply(HTTPStatus.FORBIDDEN, "browser requests are refused")
        elif request.method != "POST":
            raise web.HTTPMethodNotAllowed(request.method, ["POST"])
        elif key is not None and not key.isascii():
            reply = create_error_reply(HTTPStatus.BAD_REQUEST, f"{KEY_HEADER} must be ASCII")
        else:
            reply = await self._serve_attempt(request, key)
        response = web.Response(status=reply.status, body=reply.body, headers=_RESPONSE_HEADERS)
        if reply.status == 503:
            response.force_close()  # frees a descriptor, and lets the retry reach another process
        return response

    async def _serve_attempt(self, request: web.BaseRequest, key: str | None) -> Reply:
        content, connection, task = request.content, request.protocol, asyncio.current_task()
        assert task is not None
        try:
            body = content.read_nowait() if content.is_eof() else await request.read()
        except OSError:
            body = None
        if body is None or connection.transport is None:
            return create_error_reply(HTTPStatus.BAD_REQUEST, "the client has disconnected")
        attempt = self._attempts_by_connection[connection] = Attempt(key, body, task, task.cancel)
        try:
            while True:
                reply = await self._calls.join_call(key) if key is not None else None
                reply = reply or await self._calls.run_call(attempt) or await self._join_owner(key)
                if reply is not None:
                    return reply
                await asyncio.sleep(_POLL_SECONDS)  # the owner has released the key or is dying
        finally:
            self._attempts_by_connection.pop(connection, None)

    async def _join_owner(self, key: str | None) -> Reply | None:
        assert key is not None and self._claims is not None and self._membership is not None
        if (owner_index := self._claims.find_owner(key)) is None:
            return None
        return await join_peer_call(get_socket_path(self._membership.directory, owner_index), key)

    def _handle_disconnect(self, connection: web.RequestHandler) -> None:
        if (attempt := self._attempts_by_connection.pop(connection, None)) is not None:
            attempt.on_disconnect()

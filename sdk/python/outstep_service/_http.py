"""Adapts uvicorn's HTTP/1.1 protocol to a handler that learns of a disconnect by a callback."""

import asyncio
from collections.abc import Awaitable, Callable
from http import HTTPStatus
from typing import Any

import uvicorn
from uvicorn.protocols.http.httptools_impl import HttpToolsProtocol
from uvicorn.server import ServerState

from ._execution import Reply, create_error_reply

_MAX_REQUEST_BYTES = 1 << 30
# A worker closes an idle connection after 1.5 s. A request that crossed our close would be lost.
_KEEPALIVE_SECONDS = 75


class Connection(HttpToolsProtocol):
    """In plain ASGI, each call would need a second task that waits for the disconnect."""

    on_close: Callable[[], None]
    # Set by the handler for the duration of one request.
    on_disconnect: Callable[[], object] | None = None

    def connection_lost(self, exc: Exception | None) -> None:
        super().connection_lost(exc)
        self.on_close()
        if self.on_disconnect is not None:
            self.on_disconnect()


Handler = Callable[[Connection, str, dict[bytes, bytes], bytes], Awaitable[Reply]]


class HttpServer:
    def __init__(self, handler: Handler) -> None:
        """`handler` receives the connection, method, headers with lowercase names, and body."""
        self._handler = handler
        self._state = ServerState()
        self._config = uvicorn.Config(
            self._serve_request,
            interface="asgi3",
            http=Connection,
            ws="none",
            lifespan="off",
            log_config=None,
            access_log=False,
            proxy_headers=False,
            timeout_keep_alive=_KEEPALIVE_SECONDS,
        )
        self._config.load()

    def create_connection(self, on_close: Callable[[], None]) -> asyncio.Protocol:
        state: dict[str, Any] = {}
        connection = state["connection"] = Connection(self._config, self._state, state)
        connection.on_close = on_close
        return connection

    def close_connections(self) -> None:
        """Close each connection once its current request, if any, has been answered."""
        for connection in list(self._state.connections):
            connection.shutdown()

    def abort_connections(self) -> None:
        for connection in list(self._state.connections):
            connection.transport.abort()

    async def _serve_request(self, scope: Any, receive: Any, send: Any) -> None:
        connection, chunks, byte_count = scope["state"]["connection"], [], 0
        while True:
            message = await receive()
            if message["type"] == "http.disconnect":
                return
            chunks.append(message["body"])
            byte_count += len(message["body"])
            if not message["more_body"] or byte_count > _MAX_REQUEST_BYTES:
                break
        if byte_count > _MAX_REQUEST_BYTES:
            reason = f"the request body exceeds {_MAX_REQUEST_BYTES} bytes"
            reply = create_error_reply(HTTPStatus.REQUEST_ENTITY_TOO_LARGE, reason)
        else:
            body = b"".join(chunks)
            chunks.clear()
            # uvicorn stops reading after a large chunk, and would then not notice a disconnect.
            connection.flow.resume_reading()
            try:
                reply = await self._handler(
                    connection, scope["method"], dict(scope["headers"]), body
                )
            except asyncio.CancelledError:
                return  # a handler is canceled only after its connection is lost
            finally:
                connection.on_disconnect = None
        status, body, service_version = reply
        headers = [(b"content-type", b"application/json"), (b"content-length", b"%d" % len(body))]
        if service_version:
            headers.append((b"outstep-service-version", service_version))
        if status == 503:  # frees a descriptor, and lets the retry reach another process
            headers.append((b"connection", b"close"))
        await send({"type": "http.response.start", "status": status, "headers": headers})
        await send({"type": "http.response.body", "body": body})

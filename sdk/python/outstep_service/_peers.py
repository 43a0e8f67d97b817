"""Joins an attempt to a call that another process of the service runs, over a Unix socket."""

from http import HTTPStatus
from pathlib import Path

import aiohttp
from aiohttp import web

from ._calls import CallTable
from ._execution import Reply

KEY_HEADER = "Idempotency-Key"


def get_socket_path(directory: Path, process_index: int) -> str:
    return str(directory / f"{process_index}.sock")


async def join_peer_call(socket_path: str, key: str) -> Reply | None:
    """Return the reply of the peer's call, or None if the peer has no such call or has died."""
    connector, timeout = aiohttp.UnixConnector(socket_path), aiohttp.ClientTimeout(total=None)
    try:
        async with (
            aiohttp.ClientSession(connector=connector, timeout=timeout) as session,
            session.post("http://localhost/", headers={KEY_HEADER: key}) as response,
        ):
            if response.status == HTTPStatus.NOT_FOUND:
                return None
            return Reply(response.status, await response.read())
    except aiohttp.ClientError:
        return None


async def handle_peer_request(calls: CallTable, request: web.BaseRequest) -> web.Response:
    reply = await calls.join_call(request.headers[KEY_HEADER])
    if reply is None:
        return web.Response(status=HTTPStatus.NOT_FOUND)
    return web.Response(status=reply.status, body=reply.body)

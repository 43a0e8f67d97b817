"""Joins an attempt to a call that another process of the service runs, over a Unix socket.

The client sends the key and a newline. The owner sends _REPLY_HEADER, the body and the service
version, or closes the socket if it has no such call. The client detaches by closing the socket.
"""

import asyncio
import contextlib
import struct
from pathlib import Path

from ._calls import CallTable
from ._execution import Reply

_REPLY_HEADER = struct.Struct("!HQH")  # the status, and the lengths of the other two fields


def get_socket_path(directory: Path, process_index: int) -> str:
    return str(directory / f"{process_index}.sock")


async def join_peer_call(socket_path: str, key: bytes) -> Reply | None:
    """Return the reply of the peer's call, or None if the peer has no such call or has died."""
    try:
        reader, writer = await asyncio.open_unix_connection(socket_path)
        with contextlib.closing(writer):
            writer.write(key + b"\n")
            status, *lengths = _REPLY_HEADER.unpack(await reader.readexactly(_REPLY_HEADER.size))
            return Reply(status, *[await reader.readexactly(length) for length in lengths])
    except (OSError, asyncio.IncompleteReadError):
        return None


async def serve_peer(
    calls: CallTable, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
) -> None:
    async def send_reply(key: bytes) -> None:
        if (reply := await calls.join_call(key)) is not None and not writer.is_closing():
            header = _REPLY_HEADER.pack(reply.status, len(reply.body), len(reply.service_version))
            writer.write(header + reply.body + reply.service_version)
        writer.close()

    with contextlib.closing(writer), contextlib.suppress(OSError):
        sender = asyncio.create_task(send_reply((await reader.readline())[:-1]))
        try:
            await reader.read()  # until either side closes
        finally:
            sender.cancel()

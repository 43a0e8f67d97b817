"""An agent's memory of any length, as a chain of immutable chunks outside outstep.

Each chunk is named by its SHA-256 and holds the name of the one before. The `Memory` in a request
therefore determines all events, and retries, forks and rewinds share chunks safely.
"""

import functools
import hashlib
import os
import re
import tempfile
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any, TypedDict

from ._codec import decode_json, encode_json

_CACHE_BYTES = 256 << 20


class Memory(TypedDict):
    """The part to keep in `private`."""

    recent: list[Any]
    archive: str | None  # the name of a chunk that holds an earlier Memory


class _Directory:
    def __init__(self, path: str) -> None:
        self._path = Path(path).absolute()

    def read_chunk(self, name: str) -> bytes:
        return (self._path / name).read_bytes()

    def write_chunk(self, name: str, content: bytes) -> None:
        """Return once the chunk is durable, so that no saved step can outlive it."""
        self._path.mkdir(mode=0o700, exist_ok=True)
        with tempfile.NamedTemporaryFile(dir=self._path, prefix=".", delete=False) as file:
            file.write(content)
            file.flush()
            os.fsync(file.fileno())
        os.replace(file.name, self._path / name)
        for directory in (self._path, self._path.parent):
            descriptor = os.open(directory, os.O_RDONLY)
            try:
                os.fsync(descriptor)
            finally:
                os.close(descriptor)


class _Bucket:
    def __init__(self, url: str) -> None:
        import fsspec

        self._files, self._prefix = fsspec.url_to_fs(url.rstrip("/"))

    def read_chunk(self, name: str) -> bytes:
        return bytes(self._files.cat_file(f"{self._prefix}/{name}"))

    def write_chunk(self, name: str, content: bytes) -> None:
        self._files.pipe_file(f"{self._prefix}/{name}", content)


class MemoryStore:
    """Its methods block, and are safe to call from several threads and processes."""

    def __init__(self, location: str | os.PathLike[str], *, chunk_bytes: int = 64 << 10) -> None:
        """`location` is a directory, or the URL of a bucket, which needs fsspec and its driver.

        The recent events move to a chunk once they have `chunk_bytes` as JSON.
        """
        if not 0 < chunk_bytes <= 1 << 20:
            raise ValueError(f"chunk_bytes must be from 1 to {1 << 20}, got {chunk_bytes}")
        path = os.fspath(location).removeprefix("file://")
        self._storage = _Bucket(path) if "://" in path else _Directory(path)
        self._location, self._chunk_bytes = path, chunk_bytes
        cache = functools.lru_cache(_CACHE_BYTES // max(chunk_bytes, 4096))
        self._read_cached_chunk = cache(self._read_chunk)

    def append_events(self, memory: Memory | None, events: Iterable[Any]) -> Memory:
        """Return `memory`, which is not modified, with `events`. Each is any JSON value."""
        memory = memory or {"recent": [], "archive": None}
        extended: Memory = {"recent": [*memory["recent"], *events], "archive": memory["archive"]}
        content = encode_json(extended)
        if len(content) < self._chunk_bytes or not extended["recent"]:
            return extended
        name = hashlib.sha256(content).hexdigest()
        self._storage.write_chunk(name, content)
        return {"recent": [], "archive": name}

    def iterate_events(self, memory: Memory | None) -> Iterator[Any]:
        """Yield every event, newest first. A missing or damaged chunk raises an error."""
        while memory:
            yield from reversed(memory["recent"])
            name = memory["archive"]
            memory = decode_json(self._read_cached_chunk(name)) if name is not None else None

    def _read_chunk(self, name: str) -> bytes:
        if not re.fullmatch(r"[0-9a-f]{64}", name):
            raise ValueError(f"archive must be the name of a chunk, got {name[:80]!r}")
        content = self._storage.read_chunk(name)
        if hashlib.sha256(content).hexdigest() != name:
            raise ValueError(f"the chunk {name} in {self._location} is damaged")
        return content

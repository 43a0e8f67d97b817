"""Records which process of a service runs the call for an idempotency key."""

import fcntl
import hashlib
import os
from pathlib import Path

MAX_PROCESS_COUNT = 256
# The kernel searches a file's locks linearly, so the keys are spread over several files.
_FILE_COUNT = 64


class Claims:
    """A table of claims that consists of POSIX record locks on empty files.

    A key's hash selects a range of MAX_PROCESS_COUNT bytes, and process i claims the key by locking
    the first i + 1 of them. All claims of a key include the first byte, so at most one exists, and
    its length identifies its owner. The kernel releases the locks of a process that dies, so no
    claim is ever stale.

    Keys that share a 60-bit hash can delay or repeat a call, but never exchange replies, because
    the owner looks a call up by its whole key.
    """

    def __init__(self, directory: Path, process_index: int) -> None:
        self._claim_length = process_index + 1
        self._descriptors = [
            os.open(directory / f"{index}.lock", os.O_RDWR | os.O_CREAT, 0o600)
            for index in range(_FILE_COUNT)
        ]

    def acquire_key(self, key: bytes) -> bool:
        """Claim `key` unless another process holds a lock in its range."""
        descriptor, offset = self._locate_range(key)
        return try_lock(descriptor, fcntl.LOCK_EX, self._claim_length, offset)

    def release_key(self, key: bytes) -> None:
        descriptor, offset = self._locate_range(key)
        fcntl.lockf(descriptor, fcntl.LOCK_UN, self._claim_length, offset)

    def find_owner(self, key: bytes) -> int | None:
        """Return the index of the other process that claims `key`. The result may be outdated."""
        descriptor, offset = self._locate_range(key)
        for length in range(MAX_PROCESS_COUNT):
            if try_lock(descriptor, fcntl.LOCK_SH, 1, offset + length):
                fcntl.lockf(descriptor, fcntl.LOCK_UN, 1, offset + length)
                return length - 1 if length > 0 else None
        return MAX_PROCESS_COUNT - 1

    def _locate_range(self, key: bytes) -> tuple[int, int]:
        digest = hashlib.blake2s(key, digest_size=8).digest()
        range_index, file_index = divmod(int.from_bytes(digest, "little") >> 4, _FILE_COUNT)
        return self._descriptors[file_index], range_index * MAX_PROCESS_COUNT


def try_lock(descriptor: int, mode: int, length: int, offset: int) -> bool:
    try:
        fcntl.lockf(descriptor, mode | fcntl.LOCK_NB, length, offset)
    except (BlockingIOError, PermissionError):  # POSIX allows either for a conflict
        return False
    return True

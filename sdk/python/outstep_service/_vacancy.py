"""Tells a full process whether another process of the service can take a connection."""

import fcntl
import os
from pathlib import Path

from ._claims import try_lock


class Vacancy:
    """Each process with room holds a shared lock on one file, which its death releases too."""

    def __init__(self, directory: Path) -> None:
        self._descriptor = os.open(directory / "vacancy.lock", os.O_RDWR | os.O_CREAT, 0o600)
        self.set_vacant(True)

    def set_vacant(self, is_vacant: bool) -> None:
        # This can wait only for the instant in which a peer tests the lock.
        fcntl.lockf(self._descriptor, fcntl.LOCK_SH if is_vacant else fcntl.LOCK_UN, 1, 0)

    def has_vacant_peer(self) -> bool:
        """This process must not be vacant itself."""
        if not try_lock(self._descriptor, fcntl.LOCK_EX, 1, 0):
            return True
        self.set_vacant(False)
        return False

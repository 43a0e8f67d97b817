"""Detects whether a new process would run other code than the existing ones."""

import json
import os
import sys
import time
from pathlib import Path

_IMPORT_TIME = time.time()


def _get_version(path: str) -> tuple[str, float]:
    """A deployment can switch a symbolic link, or copy a file with its modification time."""
    try:
        return os.path.realpath(path), os.path.getctime(path)
    except OSError:
        return "", 0


class SourceLog:
    """The versions of the modules that any process of a service has loaded, a file for each."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._versions: dict[str, tuple[str, float]] = {}
        self._module_count = 0

    def record_modules(self) -> None:
        if self._module_count == len(sys.modules):
            return
        modules = list(sys.modules.values())
        for module in modules:
            # Reading __dict__ does not trigger a lazy module's __getattr__.
            path = getattr(module, "__dict__", {}).get("__file__")
            if isinstance(path, str) and path not in self._versions:
                self._versions[path] = _get_version(path)
        staged_path = self._directory / f"{os.getpid()}.staged"
        staged_path.write_text(json.dumps(self._versions))
        staged_path.replace(staged_path.with_suffix(".sources"))
        self._module_count = len(modules)

    def find_changed_path(self) -> str | None:
        for log_path in self._directory.glob("*.sources"):
            for path, (real_path, change_time) in json.loads(log_path.read_text()).items():
                # A file may also have changed between its import and its record.
                is_recent = _IMPORT_TIME < change_time <= time.time()
                if is_recent or _get_version(path) != (real_path, change_time):
                    return str(path)
        return None

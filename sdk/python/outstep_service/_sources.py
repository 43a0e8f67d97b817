"""Detects whether a new process would run other code than the existing ones."""

import hashlib
import json
import os
import sys
from pathlib import Path


def _get_version(path: str) -> tuple[str, float, int]:
    """A deployment can keep a file's time and size. Extension modules are too large to read."""
    try:
        digest = hashlib.sha256(Path(path).read_bytes()).hexdigest() if path.endswith(".py") else ""
        return os.path.realpath(path) + digest, os.path.getmtime(path), os.path.getsize(path)
    except OSError:
        return "", 0, 0


class SourceLog:
    """The versions of the modules that any process of a service has loaded, a file for each."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._versions: dict[str, tuple[str, float, int]] = {}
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

    def find_changed_path(self, supervisor_pid: int) -> str | None:
        for log_path in self._directory.glob("*.sources"):
            for path, version in json.loads(log_path.read_text()).items():
                # A child may have generated a module in a temporary directory of its own.
                is_temporary = log_path.stem != str(supervisor_pid) and not os.path.exists(path)
                if not is_temporary and _get_version(path) != tuple(version):
                    return str(path)
        return None

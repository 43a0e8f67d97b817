"""Detects whether a new process would run other code than the existing ones."""

import contextlib
import hashlib
import json
import os
import sys
import threading
import time
import zipimport
from collections.abc import Sequence
from importlib.machinery import ModuleSpec
from pathlib import Path
from types import ModuleType

from ._execution import logger

# Another process may be rewriting a generated module, so a differing file is read again.
_READ_COUNT = 30
_READ_INTERVAL_SECONDS = 0.1


def _read_zip_member(path: str) -> bytes:
    try:
        return zipimport.zipimporter(os.path.dirname(path)).get_data(path)
    except Exception as error:  # the import of this member fails too
        raise OSError(f"cannot read {path!r} from an archive") from error


def read_content_id(path: str) -> str:
    """A deployment can keep a file's time and size. Extension modules are too large to read."""
    try:
        if path.endswith(".py"):
            return hashlib.sha256(Path(path).read_bytes()).hexdigest()
        return str(os.path.getsize(path))
    except NotADirectoryError:
        return hashlib.sha256(_read_zip_member(path)).hexdigest()


def _get_version(path: str) -> tuple[str, float, int]:
    try:
        content_id = os.path.realpath(path) + read_content_id(path)
        return content_id, os.path.getmtime(path), os.path.getsize(path)
    except OSError:
        return "", 0, 0


class SourceLog:
    """The versions of the modules that any process of a service has loaded, a file for each."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._versions: dict[str, tuple[str, float, int]] = {}
        self._module_count = 0
        self._claimed_paths: set[str] = set()
        # Each search in progress, as a thread id, a module name and the id of a finder.
        self._searches: set[tuple[int, str, int]] = set()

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

    def claim_modules(self) -> None:
        """Exit if a loaded module differs from that of another process."""
        self.record_modules()
        for path in self._versions:
            self.claim_content(path)

    def find_spec(
        self, name: str, path: Sequence[str] | None, target: ModuleType | None = None
    ) -> ModuleSpec | None:
        """In sys.meta_path, claim what a later finder finds. A reload has `target`."""
        if target is not None or self not in sys.meta_path:  # a tool may have wrapped this finder
            return None
        for finder in sys.meta_path[sys.meta_path.index(self) + 1 :]:
            if not hasattr(finder, "find_spec"):
                break
            search = threading.get_ident(), name, id(finder)
            if search in self._searches:  # this finder is asking all others
                continue
            self._searches.add(search)
            try:
                spec = finder.find_spec(name, path, None)
            finally:
                self._searches.remove(search)
            if spec is not None:
                if spec.has_location and spec.origin is not None:
                    self.claim_content(spec.origin)
                return spec  # so that no finder is asked twice
        return None

    def claim_content(self, path: str) -> None:
        """The first process to load `path` decides its content. Creating a link is atomic."""
        if path in self._claimed_paths:  # importing a module again is a reload too
            return
        link_path = self._directory / f"{hashlib.sha256(os.fsencode(path)).hexdigest()}.module"
        try:
            for _ in range(_READ_COUNT):
                content_id = read_content_id(path)
                with contextlib.suppress(FileExistsError):
                    link_path.symlink_to(content_id)
                if os.readlink(link_path) == content_id:
                    self._claimed_paths.add(path)
                    return
                time.sleep(_READ_INTERVAL_SECONDS)
        except OSError:  # the module has no file, or the service has ended
            return
        logger.error("Exiting because %r has changed since another process imported it.", path)
        os._exit(1)  # a step could catch an exception, and answer without the module

    def find_changed_path(self, supervisor_pid: int) -> str | None:
        for log_path in self._directory.glob("*.sources"):
            for path, version in json.loads(log_path.read_text()).items():
                # A child may have generated a module in a temporary directory of its own.
                is_temporary = log_path.stem != str(supervisor_pid) and not os.path.exists(path)
                if not is_temporary and _get_version(path) != tuple(version):
                    return str(path)
        return None

"""The value of Outstep-Service-Version: a hash of the program's sources.

It must not depend on which steps have run, so it covers from the start the files that a step may
load later. It changes within a process only if a step loads a file that has changed since.
"""

import ast
import hashlib
import itertools
import os
import sys
import sysconfig
import threading
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Any

from ._attempt import current_call
from ._sources import read_content_id

# A program that uses one of these may load any file, so its whole directory counts.
_LOADER_NAMES = frozenset(
    {"SourceFileLoader", "__import__", "exec", "import_module", "run_module", "run_path"}
    | {"spec_from_file_location"}
)
_MAX_DIRECTORY_COUNT = 1000
_LIBRARY_DIRECTORY_NAMES = frozenset({"site-packages", "dist-packages", "node_modules"})
_LIBRARY_PREFIXES = tuple(
    directory + os.sep for directory in (sysconfig.get_path("stdlib"), os.path.dirname(__file__))
)


def _is_library(path: str) -> bool:
    return path.startswith(_LIBRARY_PREFIXES) or not _LIBRARY_DIRECTORY_NAMES.isdisjoint(
        path.split(os.sep)
    )


def _list_loaded_paths(step: object) -> Iterator[str]:
    """Yield the files of the program's modules. Its own package counts even if it is installed."""
    main_name = getattr(sys.modules["__main__"].__spec__, "name", "")
    own_names = {main_name, getattr(step, "__module__", None) or ""}
    own_packages = {name.partition(".")[0] for name in own_names} - sys.stdlib_module_names
    for name, module in list(sys.modules.items()):
        # Reading __dict__ does not trigger a lazy module's __getattr__.
        path = getattr(module, "__dict__", {}).get("__file__")
        if isinstance(path, str) and (
            name.partition(".")[0] in own_packages or not _is_library(path)
        ):
            yield os.path.abspath(path)


def _list_module_paths(directories: Iterable[str | Path], name: str) -> Iterator[str]:
    """Yield the files that could be the module `name` or one of its packages."""
    for directory in directories:
        path = os.path.abspath(directory)
        for part in name.split("."):
            path = os.path.join(path, part)
            yield from (path + ".py", os.path.join(path, "__init__.py"))


def _list_directory_paths(directory: str) -> Iterator[str]:
    for parent, children, names in itertools.islice(os.walk(directory), _MAX_DIRECTORY_COUNT):
        children[:] = sorted(
            child
            for child in children
            if not child.startswith((".", "__pycache__"))
            and child not in _LIBRARY_DIRECTORY_NAMES
            and not os.path.exists(os.path.join(parent, child, "pyvenv.cfg"))
        )
        yield from (os.path.join(parent, name) for name in names if name.endswith(".py"))


def _list_references(path: str) -> tuple[list[str], bool]:
    """Return the files that a source may import or names, and whether it uses a loader."""
    try:
        tree = ast.parse(Path(path).read_bytes()) if path.endswith(".py") else ast.Pass()
    except (OSError, SyntaxError, ValueError):
        return [], False
    directory, paths, uses_loader = os.path.dirname(path), list[str](), False
    search_path = [item for item in (directory, *sys.path) if not _is_library(f"{item}{os.sep}")]
    for node in ast.walk(tree):
        if isinstance(node, (ast.Import, ast.ImportFrom)):
            level, prefix = getattr(node, "level", 0), getattr(node, "module", None)
            directories = [os.path.join(directory, *[os.pardir] * (level - 1))]
            for alias in node.names:
                name = f"{prefix}.{alias.name}" if prefix else alias.name
                paths += _list_module_paths(directories if level else search_path, name)
        elif isinstance(node, ast.Constant) and str(node.value).endswith(".py"):
            paths += (os.path.abspath(Path(base, str(node.value))) for base in (directory, "."))
        elif isinstance(node, (ast.Name, ast.Attribute)):
            uses_loader |= (node.id if isinstance(node, ast.Name) else node.attr) in _LOADER_NAMES
    return paths, uses_loader


def _read_sources(loaded_paths: Iterable[str]) -> dict[str, str]:
    """Return the content id of each file that is reachable from `loaded_paths`, by path."""
    content_ids: dict[str, str] = {}
    pending_paths, seen_paths = list(loaded_paths), set[str]()
    main_path = getattr(sys.modules["__main__"], "__file__", None)
    directory: str | None = os.path.dirname(os.path.abspath(main_path)) if main_path else None
    while pending_paths:
        if (path := pending_paths.pop()) in seen_paths:
            continue
        seen_paths.add(path)
        try:
            content_ids[path] = read_content_id(path)
        except (OSError, ValueError):
            continue
        references, uses_loader = _list_references(path)
        pending_paths += references
        if uses_loader and directory is not None:
            pending_paths += _list_directory_paths(directory)
            directory = None
    return content_ids


def _compute_hash(seed: str, content_ids: dict[str, str]) -> str:
    """Paths do not count, since a copy has others, and a generated module may have a random one."""
    return hashlib.sha256(ascii([seed, *sorted(content_ids.values())]).encode()).hexdigest()[:16]


class SourceVersion:
    """Watches, for the rest of the process, which source files are executed."""

    def __init__(self, step: object, on_load: Callable[[str], None] | None = None) -> None:
        """`on_load` receives the path of each such file that the process has not written itself."""
        self._on_load = on_load
        self._module_paths = set(_list_loaded_paths(step))
        # The first content that was seen of each file, and the latest one where that differs.
        self._first_ids = _read_sources(self._module_paths)
        self._changed_ids: dict[str, str] = {}
        self._written_paths: set[str] = set()
        self._initial_value = _compute_hash("", self._first_ids) if self._first_ids else ""
        self.value = self._initial_value
        self._lock = threading.RLock()
        self._is_reading = False  # guarded by _lock
        sys.addaudithook(self._handle_event)

    def _handle_event(self, event: str, arguments: tuple[Any, ...]) -> None:
        if event == "exec":
            path = getattr(arguments[0], "co_filename", None)
        elif event == "open":  # as in exec(open(path).read()), whose code has no file name
            path = (
                os.fspath(arguments[0]) if isinstance(arguments[0], os.PathLike) else arguments[0]
            )
        else:
            return
        if not isinstance(path, str) or not path.endswith(".py"):
            return
        path = os.path.abspath(path)
        if event == "open" and arguments[2] & (os.O_WRONLY | os.O_RDWR):
            self._written_paths.add(path)  # generated code follows from the other sources
        elif event == "open" and path in self._module_paths:
            pass  # a traceback reads the file, while the imported code keeps running
        elif path not in self._written_paths and (path in self._first_ids or not _is_library(path)):
            self._observe_load(path, is_executed=event == "exec")

    def _observe_load(self, path: str, is_executed: bool) -> None:
        with self._lock:
            if self._is_reading:
                return
            self._is_reading = True
            try:
                if is_executed and self._on_load is not None:
                    self._on_load(path)
                content_id = read_content_id(path)
            except OSError:
                return
            finally:
                self._is_reading = False
            self._changed_ids[path] = content_id
            if self._first_ids.setdefault(path, content_id) == content_id:
                del self._changed_ids[path]
            # Modules that were imported earlier keep their code, so this is no startup hash.
            self.value = self._initial_value
            if self._changed_ids:
                self.value = _compute_hash(self._initial_value, self._changed_ids)
            if (call := current_call.get(None)) is not None:
                call.service_version = self.value

"""The service version of a step function that may have no source file, as in a notebook."""

import contextlib
import copyreg
import dis
import functools
import hashlib
import inspect
import sys
import threading
from collections import ChainMap, defaultdict
from collections.abc import Callable, Iterator, MutableMapping
from types import CellType, CodeType, FunctionType, MappingProxyType, MethodType, ModuleType

from outstep_service._version import _is_library

_SCALAR_TYPES = (type(None), bool, int, float, complex, str, bytes, range)
_UNBOUND = object()
# These members of a class depend on its line number, or on whether its annotations were read.
_IGNORED_MEMBERS = {"__firstlineno__", "__annotate_func__", "__annotations_cache__"}
# The objects of the other modules hold a process's state, such as connections and its environment.
_DATA_MODULES = sys.stdlib_module_names - {
    *("asyncio", "concurrent", "contextvars", "http", "logging", "multiprocessing", "os"),
    *("queue", "socket", "ssl", "subprocess", "threading", "unittest", "urllib", "weakref"),
}


def _is_own_module(name: str | None) -> bool:
    """Report whether the user may have edited the module. A notebook's has no file."""
    path = getattr(sys.modules.get(name or ""), "__dict__", {}).get("__file__")
    return name == "__main__" or (isinstance(path, str) and not _is_library(path))


def _walk_code(code: CodeType) -> Iterator[CodeType]:
    yield code
    for constant in code.co_consts:
        if isinstance(constant, CodeType):
            yield from _walk_code(constant)


def _read_cell(cell: CellType) -> object:
    with contextlib.suppress(ValueError):
        return cell.cell_contents
    return _UNBOUND


def _reduce_object(value: object) -> object:
    """Return the parts from which pickle would rebuild `value`, or None as for a lock."""
    try:
        reducer = copyreg.dispatch_table.get(type(value))
        parts = reducer(value) if reducer else value.__reduce_ex__(4)
        return [list(part) if isinstance(part, Iterator) else part for part in parts]
    except Exception:
        return None


class _Walker:
    """Hashes the code and the data that a function reaches through the user's own modules."""

    def __init__(self) -> None:
        self.digest = hashlib.sha256()
        # Each variable that was read, as a function that reads it again, and its value.
        self.bindings: list[tuple[Callable[[], object], object]] = []
        self._visited: MutableMapping[int, tuple[int, object]] = {}

    def add_value(self, value: object) -> None:
        value_type = type(value)
        self._add_text(value_type.__qualname__)
        if isinstance(value, _SCALAR_TYPES):
            self._add_text(repr(value))
            if not _is_own_module(value_type.__module__):
                return None
        if isinstance(value, (tuple, frozenset)):  # equal ones may or may not be one object
            return self._add_contents(value)
        if id(value) in self._visited:
            return self._add_text(str(self._visited[id(value)][0]))
        self._visited[id(value)] = len(self._visited), value
        self._add_contents(value)

    def _add_contents(self, value: object) -> None:
        library = type(value).__module__.partition(".")[0]
        if _is_own_module(type(value).__module__):
            members = inspect.getmembers(type(value), inspect.ismemberdescriptor)
            slots = [getattr(value, name, None) for name, _ in members]
            self._add_values(type(value), getattr(value, "__dict__", None), *slots)
        if isinstance(value, (set, frozenset)):
            self._add_values(*sorted(map(self._hash_element, list(value))))
        elif isinstance(value, (list, tuple)):
            self._add_values(*value)
        elif isinstance(value, (dict, MappingProxyType)):
            self._add_values(*list(value.items()))
            self._add_values(value.default_factory if isinstance(value, defaultdict) else None)
        elif isinstance(value, CodeType):  # without its file name and line numbers
            self._add_values(value.co_code, value.co_names, value.co_varnames, value.co_consts)
        elif isinstance(value, FunctionType):
            self._add_function(value)
        elif isinstance(value, MethodType):
            self._add_values(value.__func__, value.__self__)
        elif isinstance(value, (staticmethod, classmethod)):
            self._add_values(value.__func__)
        elif isinstance(value, property):
            self._add_values(value.fget)
        elif isinstance(value, type) and _is_own_module(value.__module__):
            members = [item for item in vars(value).items() if item[0] not in _IGNORED_MEMBERS]
            self._add_values(value.__bases__, *members)
        elif isinstance(value, (type, ModuleType)):
            self._add_values(value.__name__)
        elif library == "numpy" and hasattr(value, "tolist"):
            self._add_values(value.tolist())
        elif library == "pandas" and hasattr(value, "to_csv"):
            self._add_values(value.to_csv())
        else:  # functools.cache and most other decorators keep the function in this attribute
            self._add_values(inspect.getattr_static(value, "__wrapped__", None))
            if library in _DATA_MODULES:
                self._add_values(_reduce_object(value))

    def _hash_element(self, element: object) -> str:
        """The result does not depend on the order in which a set's elements are visited."""
        walker = _Walker()
        walker.bindings, walker._visited = self.bindings, ChainMap({}, self._visited)
        walker.add_value(element)
        return walker.digest.hexdigest()

    def _add_function(self, function: FunctionType) -> None:
        if not _is_own_module(function.__globals__.get("__name__")):
            return self._add_values(function.__qualname__, getattr(function, "__wrapped__", None))
        code = function.__code__
        self._add_values(code, function.__defaults__, function.__kwdefaults__, vars(function))
        names: dict[str, list[str]] = {}
        for part in _walk_code(code):
            for instruction in dis.get_instructions(part):
                if isinstance(instruction.argval, str):
                    names.setdefault(instruction.opname, []).append(instruction.argval)
        # A variable that the function assigns, such as a lazily created client, is no input.
        assigned = {*names.get("STORE_GLOBAL", []), *names.get("STORE_DEREF", [])}
        attributes = dict.fromkeys([*names.get("LOAD_ATTR", []), *names.get("LOAD_METHOD", [])])
        for name in dict.fromkeys(names.get("LOAD_GLOBAL", [])):
            if name not in assigned:
                self._add_variable(function.__globals__, name, attributes)
        for name, cell in zip(code.co_freevars, function.__closure__ or (), strict=True):
            if name not in assigned:
                self._add_binding(functools.partial(_read_cell, cell), attributes)

    def _add_variable(
        self, namespace: dict[str, object], name: str, attributes: dict[str, None]
    ) -> None:
        self._add_binding(functools.partial(namespace.get, name, _UNBOUND), attributes)

    def _add_binding(self, read: Callable[[], object], attributes: dict[str, None]) -> None:
        value = read()
        self.bindings.append((read, value))
        self.add_value(value)
        if isinstance(value, ModuleType) and _is_own_module(value.__name__):
            for name in attributes:
                if name in vars(value):  # Each name is used once, so a cycle of imports ends.
                    remaining = dict.fromkeys(other for other in attributes if other != name)
                    self._add_variable(vars(value), name, remaining)

    def _add_values(self, *values: object) -> None:
        self._add_text(str(len(values)))
        for value in values:
            self.add_value(value)

    def _add_text(self, text: str) -> None:
        self.digest.update(text.encode(errors="backslashreplace") + b"\0")


class FunctionVersion:
    """A hash that changes when a variable that the function reads gets another value.

    It does not notice that a list or an object is modified in place.
    """

    def __init__(self, function: object) -> None:
        self._function = function
        self._lock = threading.Lock()
        self._compute_hash()

    def get_value(self) -> str:
        with self._lock:
            if any(read() is not value for read, value in self._bindings):
                self._compute_hash()
            return self._value

    def _compute_hash(self) -> None:
        walker = _Walker()
        walker.add_value(self._function)
        self._value, self._bindings = walker.digest.hexdigest()[:16], walker.bindings

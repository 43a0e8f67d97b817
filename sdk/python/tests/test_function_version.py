import re
import subprocess
import sys
from pathlib import Path

import pytest
from outstep._function_version import FunctionVersion

CELL = """
import dataclasses, datetime, functools, math, string, threading
PROMPT, START = string.Template("Hello, $name"), datetime.date(2030, 1, 1)
TAX, ROOMS, PRICES, UNUSED = 0.1, {"hall", "park", "pier"}, {"bread": [2]}, 5
lock, client = threading.Lock(), None

@dataclasses.dataclass
class Market:
    fee: int = 3
    def get_fee(self): return self.fee * 2
    @staticmethod
    def get_floor(): return 10

@functools.cache
def get_price(name): return PRICES[name][0] + 1

def compute(request, market, bonus=7):
    global client
    client = client or object()
    rooms = [room for room in sorted(ROOMS) if room in {"hall", "park"} and TAX]
    assert PROMPT and START
    with lock:
        return {"output": [math.sqrt(get_price("bread")), market.get_fee(), rooms, bonus]}

step = functools.partial(compute, market=Market(4))
"""


def run_cell(source):
    namespace = {"__name__": "__main__"}
    exec(source, namespace)
    return namespace, FunctionVersion(namespace["step"])


@pytest.mark.parametrize(
    ("old", "new"),
    [
        ("0.1", "0.2"),
        ('"pier"', '"dock"'),
        ("[2]", "[3]"),
        ("Hello", "Hi"),
        ("2030", "2031"),
        ("fee * 2", "fee * 3"),
        ("return 10", "return 11"),
        ("[0] + 1", "[0] - 1"),
        ("bonus=7", "bonus=8"),
        ("math.sqrt", "math.log"),
        ("Market(4)", "Market(5)"),
    ],
)
def test_each_edit_that_can_change_a_response_changes_the_version(old, new):
    assert old in CELL
    assert run_cell(CELL.replace(old, new))[1].get_value() != run_cell(CELL)[1].get_value()


def test_comments_calls_and_other_variables_keep_the_version():
    namespace, version = run_cell(CELL)
    value = version.get_value()
    namespace["step"]({})
    exec("# a comment\n" + CELL.replace(", 5\n", ", 6\n"), namespace)
    assert version.get_value() == FunctionVersion(namespace["step"]).get_value() == value
    namespace["TAX"] = 0.2
    assert version.get_value() != value


def test_every_interpreter_computes_the_same_version():
    source = (
        CELL + "from outstep._function_version import *; print(FunctionVersion(step).get_value())"
    )
    values = {
        subprocess.check_output(
            [sys.executable, "-c", source],
            env={"PYTHONHASHSEED": seed, "PYTHONPATH": str(Path(__file__).parents[1])},
        )
        for seed in "123"
    }
    assert len(values) == 1


@pytest.mark.parametrize(
    "expression",
    [
        "types.SimpleNamespace(rate=N)",
        "types.MappingProxyType({1: N})",
        "'{}N'.format",
        "{1: N}.get",
        "re.compile('N')",
        "decimal.Decimal(N)",
        "datetime.timedelta(N)",
        "collections.deque([N])",
        "collections.defaultdict(lambda: N)",
        "functools.cached_property(lambda self: N)",
        "operator.itemgetter(N)",
        "{frozenset([N]), datetime.date(2030, 1, N)}",
        "enum.IntEnum('Level', {'HIGH': N}).HIGH",
        "type('Table', (dict,), {'get_rate': lambda self: N})()",
        "(function := lambda: 0, setattr(function, 'rate', N))",
    ],
)
def test_the_objects_of_the_standard_library_count_by_value(expression):
    imports = "import collections, datetime, decimal, enum, functools, operator, re, types"
    source = f"{imports}\nVALUE = {expression}\nstep = lambda request: VALUE"
    first, equal, other = (run_cell(re.sub(r"N\b", digit, source))[1] for digit in "112")
    assert first.get_value() == equal.get_value() != other.get_value()

import collections
import datetime
import enum
import json
import math

import numpy
import pytest
from outstep_service._codec import decode_json, encode_json

Point = collections.namedtuple("Point", "x y")


class Level(enum.IntEnum):
    HIGH = 3


class Score(float):
    """Like numpy.float64, a subclass of float."""


def create_reordered_dictionary() -> object:
    dictionary = collections.OrderedDict(first=1, second=2)
    dictionary.move_to_end("first")
    return dictionary


@pytest.mark.parametrize(
    "value",
    [
        [2**64, 2**200, -(2**63) - 1, 19_999_999_999_999_999_999],
        [1e16, 1e-5, -0.0, 0.1 + 0.2, 5e-324],
        ["\ud83d", "a\ude00b", {"\ud83d": "\\\ud83d"}],
        {1: "a", 2.5: "b", None: "c", False: "d"},
        [(1, 2), Point(3, 4)],
        [Level.HIGH, Score(0.5), collections.Counter("aab")],
        create_reordered_dictionary(),
        '"\\\n\0',
    ],
    ids=ascii,
)
def test_values_match_the_standard_library(value: object) -> None:
    expected = json.dumps(value, separators=(",", ":")).encode()
    assert encode_json(value) == expected
    assert repr(decode_json(expected)) == repr(json.loads(expected))


@pytest.mark.parametrize("data", [b"1e999", b'{"a":1,"b":2,"a":3}', b"1.0", b'"\\ud83d\\ude00"'])
def test_decoding_matches_the_standard_library(data: bytes) -> None:
    assert repr(decode_json(data)) == repr(json.loads(data))


def test_text_stays_readable_beside_a_lone_surrogate() -> None:
    assert encode_json("Café 😀 你好 \ud83d") == '"Café 😀 你好 \\ud83d"'.encode()


@pytest.mark.parametrize("value", [math.nan, -math.inf, {"a"}, b"a", datetime.date(2000, 1, 1)])
def test_value_without_a_json_form_is_refused(value: object) -> None:
    with pytest.raises((TypeError, ValueError)):
        encode_json({"private": [value]})


def test_numpy_values_are_encoded_as_python_values() -> None:
    values = [numpy.int64(3), numpy.bool_(True), numpy.float32(0.5), numpy.arange(2)]
    assert encode_json(values) == b"[3,true,0.5,[0,1]]"
    with pytest.raises(ValueError, match="Out of range"):
        encode_json(numpy.float32("nan"))
    series = type("Series", (), {"__array__": None, "tolist": lambda self: []})()
    with pytest.raises(TypeError, match="Series"):
        encode_json(series)

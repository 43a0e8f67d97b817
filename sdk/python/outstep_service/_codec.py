"""JSON with the semantics of the standard library, so that no value changes between two steps."""

import json
from typing import Any

import msgspec

_decoder = msgspec.json.Decoder()


def _convert_array(value: Any) -> Any:
    """Return the Python value of a NumPy scalar or array. A pandas Series would lose its keys."""
    if type(value).__module__ != "numpy" or not hasattr(value, "tolist"):
        raise TypeError(f"Object of type {type(value).__name__} is not JSON serializable")
    return value.tolist()


# msgspec and orjson encode faster, but they silently save NaN as null and ignore the order of an
# OrderedDict, and msgspec writes a set in hash order. See journal/python-service.md.
_encoder = json.JSONEncoder(
    ensure_ascii=False, allow_nan=False, separators=(",", ":"), default=_convert_array
)


def decode_json(data: bytes) -> Any:
    """Return the value of `data`, with exact integers. Raise ValueError if it is malformed."""
    try:
        return _decoder.decode(data)
    except msgspec.DecodeError:
        # A state may hold a lone surrogate or 1e999, which are valid JSON that msgspec refuses.
        return json.loads(data)


def encode_json(value: object) -> bytes:
    """Return compact UTF-8. A lone surrogate has no UTF-8 form and becomes a JSON escape."""
    return _encoder.encode(value).encode("utf-8", "backslashreplace")

import json
from pathlib import Path

import pytest
from outstep_service.memory import Memory, MemoryStore

EVENTS = [{"step": step, "text": "é" * 500} for step in range(2000)]


def append_each(store: MemoryStore) -> list[Memory]:
    memories = [store.append_events(None, [])]
    for event in EVENTS:
        memories.append(store.append_events(memories[-1], [event]))
    return memories


@pytest.mark.parametrize("scheme", ["", "memory://"])
def test_each_version_of_a_long_memory_stays_small_and_readable(
    scheme: str, tmp_path: Path
) -> None:
    if scheme:
        pytest.importorskip("fsspec")
    location = f"{scheme}{tmp_path}/chunks"
    memories = append_each(MemoryStore(location))
    assert max(len(json.dumps(item, ensure_ascii=False)) for item in memories) < 64 << 10
    other = MemoryStore(location)
    assert append_each(other) == memories
    fork = other.append_events(memories[700], ["fork" * 20_000])
    for event in other.iterate_events(memories[100]):
        if event["step"] == 0:
            event["text"] = "changed by a step"
    assert list(other.iterate_events(memories[-1])) == EVENTS[::-1]
    assert list(other.iterate_events(fork))[1:] == EVENTS[699::-1]


def test_a_bad_chunk_is_an_error_rather_than_a_shorter_memory(tmp_path: Path) -> None:
    memory = MemoryStore(tmp_path, chunk_bytes=1).append_events(None, ["hello"])
    (path,) = tmp_path.iterdir()
    path.write_bytes(path.read_bytes().replace(b"hello", b"hullo"))
    with pytest.raises(ValueError, match="damaged"):
        list(MemoryStore(tmp_path).iterate_events(memory))
    path.unlink()
    with pytest.raises(FileNotFoundError):
        list(MemoryStore(tmp_path).iterate_events(memory))
    with pytest.raises(ValueError, match="name of a chunk"):
        list(MemoryStore(tmp_path).iterate_events({"recent": [], "archive": "../secret"}))

"""Conversions between records and pandas, which is imported only here and only when needed."""

from collections.abc import Iterable, Mapping, Sequence
from typing import TYPE_CHECKING, Any

from outstep_service._codec import decode_json

from ._run import Record, Status, pause_collector

if TYPE_CHECKING:
    import pandas

_COLUMN_TYPES = {"id": "str", "step": "int64", "x": "int64", "y": "int64", "latency_us": "int64"}


@pause_collector()
def list_agents(agents: "pandas.DataFrame | Iterable[Mapping[str, Any]]") -> Iterable[object]:
    """Return one object for each row. A missing cell is null, and a named index is a column."""
    if not hasattr(agents, "columns"):
        return agents
    frame: Any = agents
    if all(name is not None and name not in frame.columns for name in frame.index.names):
        frame = frame.reset_index()
    if not frame.columns.is_unique:
        raise ValueError(f"agents has duplicate columns: {list(frame.columns)}")
    rows: list[object] = frame.astype(object).where(frame.notna(), None).to_dict("records")
    return rows


@pause_collector()
def build_frame(
    exports: Iterable[tuple[Status, bytes]], fields: Sequence[str] | None
) -> "pandas.DataFrame":
    """Concatenate JSON Lines exports. JSON values stay Python objects, so none is rounded."""
    import pandas

    records: list[Record] = []
    statuses: list[Status] = []
    row_counts: list[int] = []
    for status, lines in exports:
        run_records = decode_json(b"[" + lines.rstrip(b"\n").replace(b"\n", b",") + b"]")
        records += run_records
        statuses.append(status)
        row_counts.append(len(run_records))
    # The optional keys are only in some records.
    shapes = dict.fromkeys(map(tuple, records)) or [fields or ("id", "step", "x", "y")]
    record_columns = {
        name: pandas.Series(
            [record.get(name) for record in records], dtype=_COLUMN_TYPES.get(name, "object")
        )
        for name in dict.fromkeys(name for shape in shapes for name in shape)
    }

    def repeat_for_rows(values: Sequence[str | None]) -> "pandas.Series[Any]":
        return pandas.Series(values).repeat(row_counts).reset_index(drop=True)

    columns = {"run": repeat_for_rows([status["id"] for status in statuses])}
    for key in sorted({key for status in statuses for key in status["labels"]}):
        name = f"labels:{key}" if key == "run" or key in record_columns else key
        columns[name] = repeat_for_rows([status["labels"].get(key) for status in statuses])
    return pandas.DataFrame(columns | record_columns)

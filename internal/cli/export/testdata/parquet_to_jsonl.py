"""Print a Parquet export as JSON Lines, with a reader that shares no code with the writer."""

import json
import sys

import pyarrow.parquet


def format_member(name: str, value: object) -> str:
    encoded = json.dumps(value, ensure_ascii=False) if name == "id" else value
    return f'"{name}":{encoded}'


for row in pyarrow.parquet.ParquetFile(sys.argv[1]).read().to_pylist():
    members = ",".join(format_member(name, value) for name, value in row.items())
    sys.stdout.buffer.write(f"{{{members}}}\n".encode())

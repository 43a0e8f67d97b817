"""Compare filters on a Parquet export in DataFusion, which uses page indexes, with JSON Lines."""

import json
import operator
import sys
from pathlib import Path

import datafusion


def parse_row(line: str) -> dict[str, object]:
    plain_names = {"id", "step", "x", "y", "latency_us"}
    return {
        name: value
        if name in plain_names
        else json.dumps(value, ensure_ascii=False, separators=(",", ":"))
        for name, value in json.loads(line).items()
    }


table = datafusion.SessionContext(
    datafusion.SessionConfig().with_target_partitions(1)
).read_parquet(sys.argv[1])
rows = [parse_row(line) for line in Path(sys.argv[2]).read_text(encoding="utf-8").splitlines()]
for name, value in rows[len(rows) * 9 // 10].items():
    for comparison in ("eq", "lt", "gt"):
        compare = getattr(operator, comparison)
        found = (
            table.filter(compare(datafusion.col(name), datafusion.lit(value)))
            .select("step", "x")
            .to_pydict()
        )
        expected = sorted((row["step"], row["x"]) for row in rows if compare(row[name], value))
        if sorted(zip(found["step"], found["x"], strict=True)) != expected:
            sys.exit(
                f"{name} {comparison} {value}: got {len(found['x'])} rows, expected {len(expected)}"
            )

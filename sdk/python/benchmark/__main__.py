"""Benchmarks of the Python package on a local cluster. docs/reference/bench.md describes them.

Each run prints one JSON object, and the command fails if a record is wrong or a call is repeated.
"""

import argparse
import itertools
import json
import shutil
import tempfile
from collections.abc import Callable
from pathlib import Path

from capacity import measure_concurrency, measure_empty_steps
from town import RADII, measure_town
from workspace import Workspace

MEASUREMENTS: dict[str, Callable[..., dict[str, object]]] = {
    "empty": measure_empty_steps,
    "concurrent": measure_concurrency,
    "town": measure_town,
}


def create_parser() -> argparse.ArgumentParser:
    common = argparse.ArgumentParser(add_help=False)
    common.add_argument("--outstep", default="outstep", help="the binary")
    common.add_argument("--repeats", type=int, default=1, help="runs of each combination")
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="benchmark", required=True)
    empty, concurrent, town = (
        commands.add_parser(name, parents=[common], help=measure.__doc__)
        for name, measure in MEASUREMENTS.items()
    )
    for command in (empty, concurrent):
        kinds = ["async", "def"]
        command.add_argument("--kind", nargs="+", choices=kinds, default=kinds)
    parameters: list[tuple[argparse.ArgumentParser, str, str, float]] = [
        (empty, "--processes", "process_count", 1),
        (empty, "--slots", "slot_count", 1000),
        (empty, "--steps", "step_count", 100),
        (concurrent, "--processes", "process_count", 4),
        (concurrent, "--calls", "call_count", 20_000),
        (town, "--processes", "process_count", 4),
        (town, "--slots", "slot_count", 1000),
        (town, "--steps", "step_count", 288),
        (town, "--time-scale", "time_scale", 0.1),
        (town, "--lookahead", "lookahead", 0),
    ]
    for command, flag, name, default in parameters:
        command.add_argument(
            flag,
            dest=name,
            nargs="+",
            type=type(default),
            default=[default],
            help=f"default: {default}",
        )
    town.add_argument("--example", nargs="+", choices=RADII, default=["daily"])
    town.add_argument(
        "--overlap",
        action="store_const",
        const=[True],
        default=[False],
        help="run the loop and outstep at the same time, which needs spare cores",
    )
    return parser


def main() -> None:
    parser = create_parser()
    options = vars(parser.parse_args())
    name, binary, repeat_count = map(options.pop, ("benchmark", "outstep", "repeats"))
    if shutil.which(binary) is None:
        parser.error(f"--outstep {binary!r} is not an executable")
    for _, *values in itertools.product(range(repeat_count), *options.values()):
        parameters = dict(zip(options, values, strict=True))
        with tempfile.TemporaryDirectory(prefix="outstep-benchmark-") as directory:
            result = MEASUREMENTS[name](Workspace(binary, Path(directory)), **parameters)
        print(json.dumps({"benchmark": name, **parameters, **result}), flush=True)


if __name__ == "__main__":
    main()

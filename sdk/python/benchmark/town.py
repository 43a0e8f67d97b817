"""An example town under outstep and under the lockstep loop."""

import asyncio
import functools
import gc
import os
import runpy
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any
from unittest import mock

from lockstep import LockstepLoop
from workspace import Workspace, require_equal

SEED = 42
RADII = {"daily": 1000, "talk": 1000, "scenes": 1, "feed": 1}  # city.py has that of daily.py


def load_town(directory: Path, name: str) -> dict[str, Any]:
    """Return the globals of an example. Its imports are loaded anew, since they read TIME_SCALE."""
    with mock.patch.object(sys, "path", [str(directory), *sys.path]), mock.patch.dict(sys.modules):
        return runpy.run_path(str(directory / f"{name}.py"))


def time_loop(loop: LockstepLoop, step_count: int, slot_count: int) -> tuple[float, float]:
    """Return the wall time and the CPU time in seconds."""
    gc.disable()  # the loop is not charged for scanning the history that the comparison needs
    start_time, start_cpu_time = time.monotonic(), time.thread_time()
    asyncio.run(loop.run_steps(step_count, slot_count))
    seconds = time.monotonic() - start_time, time.thread_time() - start_cpu_time
    gc.enable()
    return seconds


def measure_town(
    workspace: Workspace,
    process_count: int,
    slot_count: int,
    step_count: int,
    time_scale: float,
    lookahead: int,
    overlap: bool,
    example: str,
) -> dict[str, object]:
    """Compare outstep with an in-process asyncio lockstep loop that has as many slots.

    The town is `example`, or city.py if lookahead is positive.
    """
    if lookahead and example != "daily":
        sys.exit(f"--lookahead selects city.py, so --example cannot be {example}")
    os.environ["TIME_SCALE"] = str(time_scale)
    name = "city" if lookahead else example
    town = load_town(workspace.directory, name)
    loop = LockstepLoop(town["step"], town["create_agents"](), SEED, RADII[example], lookahead)

    settings = [f"seed={SEED}", f"radius={RADII[example]}", f"steps={step_count}"]
    if lookahead:
        settings += [f"lookahead={lookahead}", f"params.lookahead={lookahead}"]
    run_outstep = functools.partial(
        workspace.run_scenario, name, [f"--processes={process_count}"], slot_count, settings
    )
    with ThreadPoolExecutor() as executor:
        finish_outstep = executor.submit(run_outstep).result if overlap else run_outstep
        loop_seconds, loop_cpu_seconds = time_loop(loop, step_count, slot_count)
        run = finish_outstep()

    record_count = workspace.require_export(loop.export_records())
    require_equal("calls", loop.call_count, run.call_count)
    return {
        "speedup": round(loop_seconds / run.seconds, 3),
        "outstep_seconds": round(run.seconds, 2),
        "loop_seconds": round(loop_seconds, 2),
        "service_cpu_seconds": round(run.service_cpu_seconds, 2),
        "loop_cpu_seconds": round(loop_cpu_seconds, 2),
        "call_share": round(run.call_count / (loop.agent_count * step_count), 4),
        "checked_record_count": record_count,
    }

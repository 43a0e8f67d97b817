"""The example daily.py under outstep and under the lockstep loop."""

import asyncio
import functools
import gc
import json
import os
import runpy
import time
from concurrent.futures import ThreadPoolExecutor
from typing import cast

from lockstep import LockstepLoop
from outstep_service import Agent
from workspace import Workspace, require_equal

SEED, RADIUS = 42, 1000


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
    overlap: bool,
) -> dict[str, object]:
    """Compare outstep with an in-process asyncio lockstep loop that has as many slots."""
    os.environ["TIME_SCALE"] = str(time_scale)
    town = runpy.run_path(str(workspace.directory / "daily.py"))
    agents_path = workspace.directory / "daily-agents.jsonl"
    town["write_agents"](agents_path)
    lines = agents_path.read_text().splitlines()
    agents = [cast(Agent, {"public": None, **json.loads(line)}) for line in lines]
    loop = LockstepLoop(town["step"], agents, SEED, RADIUS)

    settings = [f"seed={SEED}", f"radius={RADIUS}", f"steps={step_count}"]
    run_outstep = functools.partial(
        workspace.run_scenario, "daily", [f"--processes={process_count}"], slot_count, settings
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
        "call_share": round(run.call_count / (len(agents) * step_count), 4),
        "checked_record_count": record_count,
    }

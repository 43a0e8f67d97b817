"""The rate and the concurrency that a service sustains."""

from workspace import Workspace, require_equal

EMPTY_AGENT_COUNT = 2000

SCENARIO = """
seed: 42
steps: {step_count}
world: {{width: 63246, height: 63246}}
radius: 1000
max_speed: 200
agents:
  generate: {{count: {agent_count}}}
model:
  kind: http
"""

SERVICE = """
import asyncio, os, time
from outstep_service import serve_steps

log = os.open(__file__ + ".log", os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o600)

{keyword} step(request):
{body}
    return {{}}

serve_steps(step)
"""

# Each invocation appends one byte, and none returns before all have started.
BARRIER = """
    os.write(log, b".")
    deadline = time.monotonic() + 50
    while os.fstat(log).st_size < {call_count}:
        if time.monotonic() > deadline:
            return {{"output": f"only {{os.fstat(log).st_size}} concurrent calls"}}
        {sleep}(2)
"""


def write_service(
    workspace: Workspace, kind: str, body: str, agent_count: int, step_count: int
) -> None:
    keyword = "async def" if kind == "async" else "def"
    (workspace.directory / "empty.py").write_text(SERVICE.format(keyword=keyword, body=body))
    scenario = SCENARIO.format(agent_count=agent_count, step_count=step_count)
    (workspace.directory / "empty.yaml").write_text(scenario)


def require_unchanged_states(workspace: Workspace, step_count: int) -> int:
    initial_lines = list(workspace.export_records("--steps=0"))
    return workspace.require_export(
        line.replace(b'"step":0', b'"step":%d' % step, 1)
        for step in range(step_count + 1)
        for line in initial_lines
    )


def measure_empty_steps(
    workspace: Workspace, kind: str, process_count: int, slot_count: int, step_count: int
) -> dict[str, object]:
    """Measure the rate of a step that returns {}."""
    write_service(workspace, kind, "", EMPTY_AGENT_COUNT, step_count)
    run = workspace.run_scenario("empty", [f"--processes={process_count}"], slot_count, [])
    require_equal("calls", EMPTY_AGENT_COUNT * step_count, run.call_count)
    return {
        "steps_per_second": round(run.call_count / run.seconds),
        "service_cpu_microseconds_per_step": round(1e6 * run.service_cpu_seconds / run.call_count),
        "checked_record_count": require_unchanged_states(workspace, step_count),
    }


def measure_concurrency(
    workspace: Workspace, kind: str, process_count: int, call_count: int
) -> dict[str, object]:
    """Hold all calls of one step open at once, and check that none is repeated."""
    sleep = "await asyncio.sleep" if kind == "async" else "time.sleep"
    write_service(
        workspace, kind, BARRIER.format(call_count=call_count, sleep=sleep), call_count, 1
    )
    settings = [f"model.max_concurrent_calls={call_count}"]
    run = workspace.run_scenario("empty", [f"--processes={process_count}"], call_count, settings)
    invocation_count = (workspace.directory / "empty.py.log").stat().st_size
    require_equal("invocations of the step function", call_count, invocation_count)
    require_equal("calls", call_count, run.call_count)
    return {
        "seconds": round(run.seconds, 1),
        "invocation_count": invocation_count,
        "checked_record_count": require_unchanged_states(workspace, 1),
    }

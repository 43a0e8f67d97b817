"""One run of a cluster."""

import contextlib
import gc
import json
from collections.abc import Iterator, Sequence
from typing import Any, Literal, TypedDict, cast

from outstep_service._codec import decode_json, encode_json

from ._command import Connection

Record = dict[str, Any]


class Status(TypedDict):
    """The main fields of a run's status. The dictionary has all those of the HTTP API."""

    id: str
    state: Literal["running", "paused", "completed", "canceled"]
    reason: str
    last_error: str
    group: str
    priority: int
    labels: dict[str, str]
    agent_count: int
    first_step: int
    steps: int
    min_step: int
    max_step: int
    saved_steps: int
    usage: dict[str, float]
    service_versions: list[str]


@contextlib.contextmanager
def pause_collector() -> Iterator[None]:
    """Decoded records have no cycles, yet the garbage collector would scan them repeatedly."""
    was_enabled = gc.isenabled()
    gc.disable()
    try:
        yield
    finally:
        if was_enabled:
            gc.enable()


def format_selection_flags(
    fields: Sequence[str] | None, box: Sequence[int] | None, agent_ids: Sequence[str]
) -> list[str]:
    flags = [f"--agent={agent_id}" for agent_id in agent_ids]
    if fields is not None:
        flags.append("--fields=" + (fields if isinstance(fields, str) else ",".join(fields)))
    if box is not None:
        flags.append("--box=" + ",".join(map(str, box)))
    return flags


class Run:
    """The run that has `id` in a cluster. `Cluster.submit` and `Cluster.get_run` return one."""

    def __init__(self, connection: Connection, run_id: str) -> None:
        self._connection = connection
        self.id = run_id

    def __repr__(self) -> str:
        return f"Run({self.id!r})"

    def get_status(self) -> Status:
        return cast(Status, json.loads(self._run_command("status", "--json")))

    def pause(self, *, at_step: int | None = None) -> None:
        """Start no more calls, at once or when every agent has reached `at_step`."""
        self._run_command("pause", *([] if at_step is None else [f"--at-step={at_step}"]))

    def resume(self, *, allow_model_change: bool = False) -> None:
        self._run_command("resume", *(["--allow-model-change"] if allow_model_change else []))

    def cancel(self) -> None:
        """End the run permanently, and keep its records."""
        self._run_command("cancel")

    def delete(self) -> None:
        """Remove the run and its records."""
        self._run_command("delete")

    def send_input(
        self,
        agent: str | None,
        body: object = None,
        *,
        step: int | None = None,
        request_id: int | None = None,
    ) -> int:
        """Save an input for `agent`, or for all if that is None, and return the step it is due at.

        Without `step`, that is the lowest one that has not begun. After an error that leaves the
        outcome unknown, a call with the same `request_id` adds the input at most once.
        """
        flags = [] if step is None else [f"--step={step}"]
        flags += [] if request_id is None else [f"--request-id={request_id}"]
        flags += ["--all", "--", self.id] if agent is None else ["--", self.id, str(agent)]
        result = self._connection.run_command("send", "--json", *flags, encode_json(body).decode())
        return int(json.loads(result.stdout)["step"])

    def stream_steps(
        self,
        *,
        first_step: int = 0,
        fields: Sequence[str] | None = None,
        box: Sequence[int] | None = None,
        agent: str | None = None,
    ) -> Iterator[list[Record]]:
        """Yield the records of each step, in id order, once all agents have saved it.

        `box` is (x0, y0, x1, y1), inclusive. With `agent`, its steps wait for no other agent.
        The iterator waits through pauses and outages, and ends when the run is completed or
        canceled. A rewind raises OutstepError.
        """
        flags = format_selection_flags(fields, box, [] if agent is None else [agent])
        lines = self._connection.stream_lines(
            "export", "--follow", "--by-step", f"--steps={first_step}:", *flags, "--", self.id
        )
        for line in lines:
            with pause_collector():
                records = decode_json(line)
            yield records

    def _run_command(self, name: str, *flags: str) -> bytes:
        return self._connection.run_command(name, *flags, "--", self.id).stdout

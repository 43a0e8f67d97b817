"""A cluster, and the operations on several runs."""

import contextlib
import json
import os
import re
import secrets
import sys
import tempfile
import threading
from collections.abc import Iterable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TYPE_CHECKING, Any, Literal

from outstep_service import StepFunction
from outstep_service._codec import encode_json

from ._command import Connection, InputError, OutstepError
from ._frames import build_frame, list_agents
from ._function_version import FunctionVersion
from ._local import LocalProcesses
from ._run import Run, Status, format_selection_flags
from ._service import StepService

if TYPE_CHECKING:
    import pandas

_LOOPBACK_HOST = "127.0.0.1"
_CONCURRENT_EXPORT_COUNT = 4
# The other lines that submit prints name what it has changed. A step's URL changes in each session.
_ROUTINE_NOTICE = re.compile(r"Submitted run |Run \S+ already exists ")
_URL_NOTICE = re.compile(r"The setting model\.urls ")

Runs = Run | str | Iterable[Run | str]


def _list_ids(runs: Runs) -> list[str]:
    runs = [runs] if isinstance(runs, (Run, str)) else runs
    return [run.id if isinstance(run, Run) else run for run in runs]


def _format_override(key: str, value: object) -> str:
    """Nest the value in its section, because --set takes the value of a string key verbatim."""
    section, _, name = key.rpartition(".")
    if section:
        return f"--set={section}={encode_json({name: value}).decode()}"
    return f"--set={key}={value if isinstance(value, str) else encode_json(value).decode()}"


@contextlib.contextmanager
def _write_agents(agents: Iterable[object]) -> Iterator[str]:
    """Yield the path of a JSON Lines file. An error then names `agents` and the row, from 1."""
    with tempfile.NamedTemporaryFile(suffix=".jsonl") as file:
        file.writelines(encode_json(agent) + b"\n" for agent in agents)
        file.flush()
        try:
            yield file.name
        except OutstepError as error:
            raise type(error)(str(error).replace(file.name, "agents")) from None


class Cluster:
    """The result of `start_local` or `connect`. As a context manager, it closes on exit."""

    def __init__(
        self,
        connection: Connection,
        servers: Sequence[str],
        token: str | None,
        service_host: str | None,
        processes: LocalProcesses | None = None,
    ) -> None:
        self.servers = list(servers)
        self.token = token
        self._connection = connection
        self._service_host = service_host
        self._processes = processes
        self._service: StepService | None = None
        self._lock = threading.Lock()
        self._is_closed = False

    def __enter__(self) -> "Cluster":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Save the calls in flight, and stop the local cluster and the step functions.

        The runs stay readable. Submitting an unfinished one again continues it.
        """
        with self._lock, contextlib.ExitStack() as stack:
            if self._service is not None and not self._is_closed:
                stack.callback(self._service.stop_serving)
            if self._processes is not None and not self._is_closed:
                stack.callback(self._processes.stop_processes)
            self._is_closed = True

    def get_dashboard_url(self) -> str:
        if self._processes is not None:
            return self._processes.dashboard_url
        return self._connection.run_command("dashboard").stdout.decode().strip()

    def create_token(
        self, role: Literal["read", "input", "write"], *, group: str | None = None
    ) -> str:
        """Return a new access token, as `outstep token create` does."""
        flags = [] if group is None else [f"--group={group}"]
        result = self._connection.run_command("token", "create", f"--role={role}", *flags)
        return result.stdout.decode().strip()

    def submit(
        self,
        scenario: Mapping[str, Any] | str | os.PathLike[str],
        *,
        agents: "pandas.DataFrame | Iterable[Mapping[str, Any]] | None" = None,
        step: StepFunction | None = None,
        run_id: str | None = None,
        labels: Mapping[str, object] | None = None,
        overrides: Mapping[str, object] | None = None,
        allow_model_change: bool = False,
    ) -> Run:
        """Create a run, or change an existing one, as `outstep submit` does.

        `scenario` is a dictionary or a file. `agents` replaces its source of agents, and `step`
        its model's kind and URLs; this process then serves the function until `close`.
        `overrides` has dotted keys, like --set. The default `run_id` is the file's name, or random.
        """
        if self._is_closed:
            raise OutstepError("the cluster is closed")
        if isinstance(scenario, Mapping):
            path, text, default_id = "-", encode_json(dict(scenario)), secrets.token_hex(6)
        else:
            path, text, default_id = os.fspath(scenario), b"", Path(scenario).stem
        run = self.get_run(default_id if run_id is None else run_id)
        flags = [f"--run-id={run.id}", f"--allow-model-change={allow_model_change}"]
        flags += [_format_override(key, value) for key, value in (overrides or {}).items()]
        if labels:
            flags.append(_format_override("labels", {key: str(labels[key]) for key in labels}))
        with contextlib.ExitStack() as stack:
            if agents is not None:
                file = stack.enter_context(_write_agents(list_agents(agents)))
                source = {"file": file, "list": None, "generate": None}
                flags.append(_format_override("agents", source))
            if step is not None:
                url = stack.enter_context(self._serve_step(run, step, allow_model_change))
                flags.append(_format_override("model", {"kind": "http", "url": url, "urls": None}))
            result = self._connection.run_command("submit", *flags, "--", path, stdin=text)
        for line in result.stderr.decode(errors="replace").splitlines():
            if not _ROUTINE_NOTICE.match(line) and not (step and _URL_NOTICE.match(line)):
                print(f"{run.id}: {line}", file=sys.stderr)
        return run

    @contextlib.contextmanager
    def _serve_step(self, run: Run, step: StepFunction, allow_model_change: bool) -> Iterator[str]:
        """Yield the URL. A refused submission leaves the run with its earlier function."""
        if not callable(step):
            raise TypeError(f"step must be a function, got {type(step).__name__}")
        if self._service_host is None:
            raise InputError("step= needs connect(service_host=...), which the workers can reach")
        with self._lock:
            service = self._service = self._service or StepService(self._service_host)
        previous = service.steps.get(run.id)
        # The runs of a sweep share one version, which a cache that their steps fill cannot change.
        versions = (version for served, version in list(service.steps.values()) if served == step)
        version = next(versions, None) or FunctionVersion(step)
        saved_versions: list[str] = []
        with contextlib.suppress(OutstepError):  # the run is new, or submit reports the failure
            saved_versions = run.get_status()["service_versions"]
        if saved_versions and version.get_value() not in saved_versions and not allow_model_change:
            raise InputError(
                f"run {run.id!r} has steps of other code, or of other values of the variables that "
                "step reads; use another run_id, delete that run, or pass allow_model_change=True"
            )
        # An existing run keeps its function until the submission is accepted.
        service.steps.setdefault(run.id, (step, version))
        try:
            yield service.url
        except InputError:
            if previous is None:
                del service.steps[run.id]
            raise
        service.steps[run.id] = step, version

    def get_run(self, run_id: str) -> Run:
        """Return a handle, without checking that the run exists."""
        return Run(self._connection, run_id)

    def list_runs(
        self, *, labels: Mapping[str, object] | None = None, group: str | None = None
    ) -> list[Run]:
        """Return the runs that have all `labels` and are in `group`, in id order."""
        flags = [f"--label={key}={value}" for key, value in (labels or {}).items()]
        flags += [] if group is None else [f"--group={group}"]
        return [self.get_run(status["id"]) for status in self._list_statuses(*flags)]

    def wait(self, runs: Runs, *, timeout: float | None = None) -> None:
        """Return once all `runs` are completed.

        Otherwise raise OutstepError, with each reason, once none is running, or TimeoutError
        after `timeout` seconds.
        """
        if run_ids := _list_ids(runs):
            self._connection.run_command("wait", "--", *run_ids, timeout=timeout)

    def read_frame(
        self,
        runs: Runs,
        *,
        fields: Sequence[str] | None = None,
        steps: int | str = ":",
        box: Sequence[int] | None = None,
        agent_ids: Sequence[str] = (),
        partial: bool = False,
    ) -> "pandas.DataFrame":
        """Return one row for each record, after the column `run` and one for each label.

        `steps` is a step, an inclusive range such as "10:20", or "last". With `partial`, a run
        that is not completed contributes the steps that all its agents have saved.
        """
        run_ids = _list_ids(runs)
        statuses = self._list_statuses("--", *run_ids) if run_ids else []
        for status in statuses:
            if status["state"] != "completed" and not partial:
                raise OutstepError(
                    f"run {status['id']!r} is {status['state']}, at step {status['min_step']} of "
                    f"{status['steps']}; wait for it, or pass partial=True"
                )
        flags = [f"--steps={steps}", *format_selection_flags(fields, box, agent_ids)]

        def export_run(status: Status) -> tuple[Status, bytes]:
            return status, self._connection.run_command("export", *flags, "--", status["id"]).stdout

        with ThreadPoolExecutor(_CONCURRENT_EXPORT_COUNT) as pool:
            return build_frame(pool.map(export_run, statuses), fields)

    def _list_statuses(self, *arguments: str) -> list[Status]:
        output = self._connection.run_command("runs", "--json", *arguments).stdout
        statuses: list[Status] = json.loads(output)["runs"]
        return statuses


def start_local(
    data_directory: str | os.PathLike[str] = "outstep-data",
    *,
    slots: int | None = None,
    shards: int | None = None,
    listen: str | None = None,
    allow_origins: Sequence[str] = (),
) -> Cluster:
    """Start `outstep up`, whose flags the arguments are. It ends at `close`, or with this process.

    `slots` is the number of concurrent calls. The runs remain in `data_directory`.
    """
    connection = Connection([f"--data-dir={os.path.abspath(data_directory)}"])
    settings = {"slots": slots, "shards": shards, "listen": listen}
    flags = [f"--{name}={value}" for name, value in settings.items() if value is not None]
    flags += [f"--allow-origin={origin}" for origin in allow_origins]
    processes = LocalProcesses([*connection.flags, *flags])
    token = processes.token or os.environ.get("OUTSTEP_TOKEN")
    return Cluster(connection, processes.servers, token, _LOOPBACK_HOST, processes)


def connect(
    servers: str | Sequence[str],
    token: str | None = None,
    *,
    tls_ca: str | os.PathLike[str] | None = None,
    allow_plaintext: bool = False,
    service_host: str | None = None,
) -> Cluster:
    """Return the cluster at `servers`, which are HOST:PORT, once it has answered.

    The default `token` is $OUTSTEP_TOKEN. `service_host` is the address of this machine at which
    the workers call a step function, without authentication. Servers on loopback imply loopback.
    """
    servers = servers.split(",") if isinstance(servers, str) else servers
    if not any(servers):
        raise InputError("servers must have at least one HOST:PORT")
    flags = [f"--servers={','.join(servers)}", f"--allow-plaintext={allow_plaintext}"]
    if tls_ca is not None:
        flags.append(f"--tls-ca={os.path.abspath(tls_ca)}")
    if all(server.startswith(("127.", "localhost:", "[::1]:")) for server in servers):
        service_host = service_host or _LOOPBACK_HOST
    connection = Connection(flags, {} if token is None else {"OUTSTEP_TOKEN": token})
    connection.run_command("dashboard")
    return Cluster(connection, servers, token, service_host)

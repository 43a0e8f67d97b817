"""Runs a service and outstep in a temporary directory, and checks their results."""

import contextlib
import itertools
import re
import resource
import subprocess
import sys
import time
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path

WORKER_COUNT = 4


@dataclass(frozen=True)
class RunResult:
    seconds: float  # of the whole `outstep run`, which starts and stops the cluster
    call_count: int
    service_cpu_seconds: float


def get_child_cpu_seconds() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def require_equal(name: str, expected: object, actual: object) -> None:
    if expected != actual:
        sys.exit(f"{name}: expected {expected!r:.1000}, got {actual!r:.1000}")


class Workspace:
    """A directory from `outstep init` that holds one run."""

    def __init__(self, binary: str, directory: Path) -> None:
        self.directory = directory
        self._binary = binary
        self._data_flags = ["--data-dir", str(directory / "outstep-data")]
        self._run_outstep("init", str(directory))

    def run_scenario(
        self, name: str, service_flags: list[str], slot_count: int, settings: list[str]
    ) -> RunResult:
        """Run `name`.yaml with the overrides in `settings`, against the service `name`.py."""
        require_equal(f"slot count modulo {WORKER_COUNT} workers", 0, slot_count % WORKER_COUNT)
        arguments = ["run", str(self.directory / f"{name}.yaml"), "--run-id=benchmark"]
        arguments += [f"--workers={WORKER_COUNT}", f"--slots={slot_count // WORKER_COUNT}"]
        arguments += [f"--set={setting}" for setting in settings] + self._data_flags
        with self._start_service(name, service_flags) as url:
            start_time = time.monotonic()
            summary = self._run_outstep(*arguments, f"--set=model.url={url}")
            seconds = time.monotonic() - start_time
            cpu_seconds_without_service = get_child_cpu_seconds()
        call_count = int(re.findall(r"calls ([\d,]+)", summary)[0].replace(",", ""))
        return RunResult(seconds, call_count, get_child_cpu_seconds() - cpu_seconds_without_service)

    def export_records(self, *flags: str) -> Iterator[bytes]:
        command = [self._binary, "export", "benchmark", *self._data_flags, *flags]
        with subprocess.Popen(command, stdout=subprocess.PIPE, bufsize=1 << 20) as process:
            assert process.stdout is not None
            yield from process.stdout
        require_equal("exit status of outstep export", 0, process.returncode)

    def require_export(self, expected_lines: Iterable[bytes]) -> int:
        """Compare every byte of the export, and return its number of records."""
        line_count = 0
        for expected, actual in itertools.zip_longest(expected_lines, self.export_records()):
            line_count += 1
            require_equal(f"line {line_count} of the export", expected, actual)
        return line_count

    @contextlib.contextmanager
    def _start_service(self, name: str, flags: list[str]) -> Iterator[str]:
        command = [sys.executable, str(self.directory / f"{name}.py"), "--port=0", *flags]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
            try:
                assert process.stdout is not None
                message, _, url = process.stdout.readline().strip().rpartition(" ")
                require_equal("first output of the service", "Serving on", message)
                yield url
            finally:
                process.terminate()

    def _run_outstep(self, *arguments: str) -> str:
        result = subprocess.run([self._binary, *arguments], capture_output=True, text=True)
        if result.returncode != 0:
            sys.exit(f"outstep {arguments[0]} failed:\n{result.stdout}{result.stderr[-2000:]}")
        for line in result.stderr.splitlines():
            if "failed" in line:  # such as a refused call, with the limit that caused it
                print(line, file=sys.stderr)
        return result.stdout

"""Executes the outstep command."""

import contextlib
import functools
import importlib.metadata
import os
import shutil
import subprocess
import tempfile
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from typing import IO

_INPUT_ERROR_STATUS = 2


class OutstepError(Exception):
    """The command has failed, or a run has stopped without completing."""


class InputError(OutstepError, ValueError):
    """An argument, the scenario or the agents are invalid."""


@functools.cache
def find_executable() -> str:
    """Prefer the command of this distribution: a kernel's PATH may lack its environment."""
    with contextlib.suppress(importlib.metadata.PackageNotFoundError):
        for file in importlib.metadata.files("outstep-service") or []:
            if file.name == "outstep" and os.path.isfile(path := str(file.locate())):
                return os.path.abspath(path)
    if (found := shutil.which("outstep")) is None:
        raise OutstepError("the outstep command is not on PATH, and this package was built without")
    return os.path.abspath(found)


def create_error(exit_status: int, stderr: bytes) -> OutstepError:
    """Return the command's error, without the notices before it."""
    text = "\n" + stderr.decode(errors="replace")
    message = text.partition("\noutstep: ")[2].partition("\nUsage: ")[0] or text
    error_type = InputError if exit_status == _INPUT_ERROR_STATUS else OutstepError
    return error_type(message.strip() or f"outstep has exited with status {exit_status}")


@dataclass(frozen=True)
class Connection:
    """The flags and variables that select a cluster."""

    flags: Sequence[str]
    variables: Mapping[str, str] = field(default_factory=dict, repr=False)

    def run_command(
        self, *arguments: str, stdin: bytes = b"", timeout: float | None = None
    ) -> "subprocess.CompletedProcess[bytes]":
        try:
            result = subprocess.run(
                self._build_command(arguments),
                input=stdin,
                capture_output=True,
                env={**os.environ, **self.variables},
                timeout=timeout,
            )
        except subprocess.TimeoutExpired:
            raise TimeoutError(f"outstep {arguments[0]} has not ended in {timeout} s") from None
        if result.returncode != 0:
            raise create_error(result.returncode, result.stderr)
        return result

    def stream_lines(self, *arguments: str) -> Iterator[bytes]:
        """Yield each line of the standard output. Closing the iterator ends the command."""
        with (
            tempfile.TemporaryFile() as stderr,
            subprocess.Popen(
                self._build_command(arguments),
                stdin=subprocess.DEVNULL,
                stdout=subprocess.PIPE,
                stderr=stderr,
                env={**os.environ, **self.variables},
            ) as process,
        ):
            assert process.stdout is not None
            try:
                # Only a command that was killed leaves an incomplete line.
                yield from (line for line in process.stdout if line.endswith(b"\n"))
                check_exit(process, stderr)
            finally:
                process.kill()

    def _build_command(self, arguments: Sequence[str]) -> list[str]:
        end = arguments.index("--") if "--" in arguments else len(arguments)
        return [find_executable(), *arguments[:end], *self.flags, *arguments[end:]]


def check_exit(process: "subprocess.Popen[bytes]", stderr: IO[bytes]) -> None:
    """Wait for `process`, and raise its error."""
    if process.wait() != 0:
        stderr.seek(0)
        raise create_error(process.returncode, stderr.read())

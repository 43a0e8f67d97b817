"""The process of `outstep up`."""

import json
import os
import subprocess
import tempfile
from collections.abc import Sequence

from ._command import check_exit, find_executable

# With this variable, the command exits at the end of its standard input, and so with this process.
_PARENT_VARIABLE = "OUTSTEP_EXIT_WITH_PARENT"


class LocalProcesses:
    def __init__(self, flags: Sequence[str]) -> None:
        """Return once the cluster answers."""
        self._stderr = tempfile.TemporaryFile()  # noqa: SIM115
        self._process = subprocess.Popen(
            [find_executable(), "up", "--json", *flags],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=self._stderr,
            env={**os.environ, _PARENT_VARIABLE: "1"},
            start_new_session=True,  # interrupting a notebook's cell signals its process group
        )
        assert self._process.stdout is not None
        try:
            text = b""
            while not text.endswith(b"\n}\n") and (line := self._process.stdout.readline()):
                text += line
            if not text:
                check_exit(self._process, self._stderr)
            address = json.loads(text)
        except BaseException:
            self._kill_processes()
            raise
        self.servers: list[str] = address["servers"]
        self.token: str | None = address["token"] or None
        self.dashboard_url: str = address["dashboard"]

    def stop_processes(self) -> None:
        """Wait until the calls in flight are saved. A KeyboardInterrupt abandons them."""
        try:
            self._process.terminate()
            check_exit(self._process, self._stderr)
        finally:
            self._kill_processes()

    def _kill_processes(self) -> None:
        with self._stderr, self._process:  # closes the pipes, and waits
            self._process.kill()

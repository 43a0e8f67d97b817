"""Runs a program that uses the package, and calls it over HTTP."""

import functools
import http.client
import json
import os
import subprocess
import sys
import textwrap
import time
import urllib.parse
from collections.abc import Callable
from pathlib import Path
from typing import Any

TIMEOUT_SECONDS = 30

PRELUDE = """
import asyncio, os, resource, sys, threading, time
from outstep_service import *

def record_event(name):
    with open("events", "a") as file:
        file.write(f"{name} {os.getpid()}\\n")
"""

# These steps run until Service.release_steps, and return the id of their process.
BLOCKED_STEPS = {
    "async": """
        async def step(request):
            record_event("start")
            try:
                while not os.path.exists("release"):
                    await asyncio.sleep(0.01)
            except asyncio.CancelledError:
                record_event("cancel")
                raise
            record_event("finish")
            return {"output": os.getpid()}
        """,
    "def": """
        def step(request):
            record_event("start")
            try:
                while not os.path.exists("release"):
                    time.sleep(0.01)
                    if not request.get("ignores_cancellation"):
                        raise_if_canceled()
            except asyncio.CancelledError:
                record_event("cancel")
                raise
            record_event("finish")
            return {"output": os.getpid()}
        """,
}


def wait_until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        assert time.monotonic() < deadline, f"condition is false after {TIMEOUT_SECONDS} s"
        time.sleep(0.01)


def read_reply(connection: http.client.HTTPConnection) -> tuple[int, bytes]:
    response = connection.getresponse()
    reply = response.status, response.read()
    connection.close()
    return reply


class Service:
    def __init__(self, directory: Path, source: str, flags: tuple[str, ...]) -> None:
        """Start a program in which `source` defines `step`."""
        self.directory = directory
        directory.mkdir()
        (directory / "events").touch()
        program = f"{PRELUDE}\n{textwrap.dedent(source)}\nserve_steps(step)\n"
        (directory / "program.py").write_text(program)
        with (directory / "log").open("w") as log:
            self.process = subprocess.Popen(
                [sys.executable, "program.py", "--port=0", *flags],
                cwd=directory,
                env={**os.environ, "PYTHONPATH": str(Path(__file__).parents[1]), "TMPDIR": "."},
                stdout=subprocess.PIPE,
                stderr=log,
                text=True,
                start_new_session=True,
            )

    @functools.cached_property
    def port(self) -> int:
        assert self.process.stdout is not None
        line: str = self.process.stdout.readline()
        port = urllib.parse.urlparse(line.split(" ")[-1]).port
        assert port is not None, self.read_log()
        return port

    def send_request(
        self, body: Any = b"{}", key: str | None = None, **headers: str
    ) -> http.client.HTTPConnection:
        connection = http.client.HTTPConnection("127.0.0.1", self.port, timeout=TIMEOUT_SECONDS)
        if key is not None:
            headers["Idempotency-Key"] = key
        encoded = body if isinstance(body, bytes) else json.dumps(body).encode()
        connection.request("POST", "/step", encoded, headers)
        return connection

    def call_step(
        self, body: Any = b"{}", key: str | None = None, **headers: str
    ) -> tuple[int, bytes]:
        return read_reply(self.send_request(body, key, **headers))

    def release_steps(self) -> None:
        (self.directory / "release").touch()

    def list_event_pids(self, name: str) -> list[int]:
        events = map(str.split, (self.directory / "events").read_text().splitlines())
        return [int(pid) for event_name, pid in events if event_name == name]

    def wait_for_events(self, name: str, count: int = 1) -> list[int]:
        wait_until(lambda: len(self.list_event_pids(name)) >= count)
        return self.list_event_pids(name)

    def wait_for_exit(self) -> int:
        return self.process.wait(TIMEOUT_SECONDS)

    def read_log(self) -> str:
        return (self.directory / "log").read_text()


StartService = Callable[..., Service]

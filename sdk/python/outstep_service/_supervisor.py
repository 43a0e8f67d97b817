"""Runs copies of the program that share the listening sockets.

A child executes the program's command line again. A fork would lose the program's threads and GPU
context and share its open connections, and multiprocessing's spawn needs a picklable step.
"""

import asyncio
import contextlib
import json
import os
import shutil
import signal
import socket
import sys
import tempfile
from collections.abc import Callable
from pathlib import Path

from ._execution import logger
from ._protocol import StepFunction
from ._server import Membership, StepServer
from ._settings import Settings
from ._signals import ShutdownSignals, add_stop_handler
from ._sources import SourceLog
from ._version import SourceVersion

CHILD_VARIABLE = "OUTSTEP_SERVICE_CHILD"

_HEARTBEAT_SECONDS = 1
_MIN_SILENCE_SECONDS = 10

# The command line may have relative paths, and the program may change directory after its imports.
_INITIAL_DIRECTORY = os.getcwd()


async def supervise_children(
    listeners: list[socket.socket], settings: Settings, on_ready: Callable[[], None]
) -> bool:
    """Return True after a requested shutdown, and False if the children have failed."""
    signals = ShutdownSignals()
    with tempfile.TemporaryDirectory(prefix="outstep-") as directory:
        supervisor = _Supervisor(listeners, directory, settings, on_ready)

        async def forward_signals() -> None:
            await signals.drain.wait()
            supervisor.stop_children(signal.SIGTERM)
            await signals.abort.wait()
            supervisor.stop_children(signal.SIGKILL)

        forwarder = asyncio.create_task(forward_signals())
        await asyncio.gather(*map(supervisor.maintain_child, range(settings.process_count)))
        forwarder.cancel()
    return signals.drain.is_set()


class _Supervisor:
    def __init__(
        self,
        listeners: list[socket.socket],
        directory: str,
        settings: Settings,
        on_ready: Callable[[], None],
    ) -> None:
        self._listeners = listeners
        self._directory = directory
        self._on_ready = on_ready
        self._unready_indexes = set(range(settings.process_count))  # these have never served
        self._max_silence_seconds = max(settings.max_join_age_seconds, _MIN_SILENCE_SECONDS)
        self._children: set[asyncio.subprocess.Process] = set()
        self._stop_signal: signal.Signals | None = None
        self._sources = SourceLog(Path(directory))
        self._sources.claim_modules()

    async def maintain_child(self, index: int) -> None:
        """Run child `index`, and replace it as long as a replacement would run the same code."""
        while self._stop_signal is None:
            has_served, status = await self._run_child(index)
            if self._stop_signal is not None:
                return
            event = f"Process {index} exited with status {status}"
            if not has_served:
                logger.error("%s before it reached serve_steps.", event)
                if self._unready_indexes:
                    self.stop_children(signal.SIGTERM)
                return
            if (path := self._sources.find_changed_path(os.getpid())) is not None:
                logger.error("%s, and is not replaced because %r has changed.", event, path)
                return
            logger.warning("%s; starting a replacement.", event)

    def stop_children(self, stop_signal: signal.Signals) -> None:
        self._stop_signal = stop_signal
        for listener in self._listeners:
            listener.close()
        for child in self._children:
            with contextlib.suppress(ProcessLookupError):
                child.send_signal(stop_signal)

    async def _run_child(self, index: int) -> tuple[bool, int]:
        """Return whether the child became ready, and its exit status."""
        control, child_control = socket.socketpair()
        with control:
            with child_control:
                child = await self._start_child(index, child_control)
            self._children.add(child)
            if self._stop_signal is not None:
                self.stop_children(self._stop_signal)
            control.setblocking(False)
            has_served = bool(await asyncio.get_running_loop().sock_recv(control, 1))
            if has_served and index in self._unready_indexes:
                self._unready_indexes.remove(index)
                if not self._unready_indexes:
                    self._on_ready()
            watchdog = asyncio.create_task(self._kill_if_frozen(index, child, control))
            status = await child.wait()
            watchdog.cancel()
            await asyncio.wait([watchdog])
        self._children.remove(child)
        return has_served, status

    async def _kill_if_frozen(
        self, index: int, child: asyncio.subprocess.Process, control: socket.socket
    ) -> None:
        """A frozen child keeps its claims, so no other could replace its calls."""
        # Counting intervals excludes the time for which the whole service was suspended.
        silent_seconds = 0
        while silent_seconds < self._max_silence_seconds:
            await asyncio.sleep(_HEARTBEAT_SECONDS)
            try:
                if not control.recv(4096):
                    return
                silent_seconds = 0
            except BlockingIOError:
                silent_seconds += _HEARTBEAT_SECONDS
        logger.error("Process %d has not responded for %d s; killing it.", index, silent_seconds)
        with contextlib.suppress(ProcessLookupError):
            child.kill()

    async def _start_child(self, index: int, control: socket.socket) -> asyncio.subprocess.Process:
        descriptors = [item.fileno() for item in (control, *self._listeners)]
        is_replacement = index not in self._unready_indexes
        environment = {
            "PYTHONHASHSEED": "0",  # all children must iterate over a set in the same order
            **os.environ,
            CHILD_VARIABLE: json.dumps([self._directory, index, is_replacement, *descriptors]),
        }
        return await asyncio.create_subprocess_exec(
            sys.executable,
            *sys.orig_argv[1:],
            stdin=asyncio.subprocess.DEVNULL,
            cwd=_INITIAL_DIRECTORY,
            env=environment,
            pass_fds=descriptors,
        )


async def serve_as_child(step: StepFunction, settings: Settings, assignment: str) -> None:
    """Serve until SIGTERM or the supervisor's death. `assignment` comes from CHILD_VARIABLE."""
    directory, index, is_replacement, *descriptors = json.loads(assignment)
    sources = SourceLog(Path(directory))
    if is_replacement and (path := sources.find_changed_path(os.getppid())) is not None:
        sys.exit(f"Process {index} is not replaced because {path!r} has changed.")
    sources.claim_modules()
    sys.meta_path.insert(0, sources)
    for descriptor in descriptors:
        os.set_inheritable(descriptor, False)
    control, *listeners = (socket.socket(fileno=descriptor) for descriptor in descriptors)
    loop, drain = asyncio.get_running_loop(), asyncio.Event()

    def handle_supervisor_exit() -> None:
        loop.remove_reader(control.fileno())
        shutil.rmtree(directory, ignore_errors=True)
        drain.set()

    # Ctrl-C reaches the whole process group, and only the supervisor counts it.
    add_stop_handler(lambda number: drain.set() if number == signal.SIGTERM else None)
    loop.add_reader(control.fileno(), handle_supervisor_exit)
    version = SourceVersion(step, on_load=sources.claim_content)
    membership = Membership(Path(directory), index)
    server = StepServer(step, settings, listeners, lambda: version.value, membership)
    peer_listener = await server.listen_for_peers()
    control.send(b"\0")
    heartbeats = asyncio.create_task(_send_heartbeats(control, sources))
    await drain.wait()
    await server.drain_calls(abort=asyncio.Event())  # the supervisor aborts with SIGKILL
    peer_listener.close()
    heartbeats.cancel()
    loop.remove_reader(control.fileno())
    control.close()


async def _send_heartbeats(control: socket.socket, sources: SourceLog) -> None:
    while True:
        with contextlib.suppress(OSError):  # the supervisor may be suspended or dead
            control.send(b"\0", socket.MSG_DONTWAIT)
            sources.record_modules()  # a step may import further ones
        await asyncio.sleep(_HEARTBEAT_SECONDS)

"""The entry point of a service."""

import asyncio
import functools
import gc
import os
import socket
import sys
from collections.abc import Callable

import uvloop

from ._capacity import raise_descriptor_limit
from ._listeners import open_listeners
from ._protocol import StepFunction
from ._server import StepServer
from ._settings import Settings, parse_settings
from ._signals import ShutdownSignals, detach_forks_from_signals, run_event_loop
from ._supervisor import CHILD_VARIABLE, serve_as_child, supervise_children
from ._version import SourceVersion

_GC_THRESHOLDS = (100_000, 1, 1)


def serve_steps(step: StepFunction, *, process_count: int = 1) -> None:
    """Serve `step` until Ctrl-C or SIGTERM, with the settings on the command line (see --help).

    Each call of a `def` step has its own thread, and may block. An `async def` step must not block.
    `process_count` is the default of --processes. Above 1, each process executes the whole program
    again, up to this call.
    """
    if not callable(step):
        raise TypeError(f"step must be a function, got {type(step).__name__}")
    settings = parse_settings(process_count, raise_descriptor_limit())
    # The objects of the calls in flight are no garbage, yet at the default threshold scanning them
    # took 15% of the time of an empty step.
    if 0 < gc.get_threshold()[0] < _GC_THRESHOLDS[0]:
        gc.set_threshold(*_GC_THRESHOLDS)
    detach_forks_from_signals()
    if (assignment := os.environ.pop(CHILD_VARIABLE, None)) is not None:
        run_event_loop(lambda: uvloop.run(serve_as_child(step, settings, assignment)))
        sys.exit()  # the code after serve_steps runs once, in the supervisor

    try:
        listeners = open_listeners(settings.host, settings.port)
    except OSError as error:
        sys.exit(f"Cannot listen on --host {settings.host!r}, --port {settings.port}: {error}")
    host = f"[{settings.host}]" if listeners[0].family == socket.AF_INET6 else settings.host
    url = f"http://{host}:{listeners[0].getsockname()[1]}/step"
    print_url = functools.partial(print, f"Serving on {url}", flush=True)
    if settings.process_count == 1:
        run_event_loop(lambda: uvloop.run(_serve_alone(step, settings, listeners, print_url)))
    elif not run_event_loop(
        lambda: asyncio.run(supervise_children(listeners, settings, print_url))
    ):
        sys.exit("The service has stopped because its processes failed.")


async def _serve_alone(
    step: StepFunction,
    settings: Settings,
    listeners: list[socket.socket],
    on_ready: Callable[[], None],
) -> None:
    signals = ShutdownSignals()
    version = SourceVersion(step)
    server = StepServer(step, settings, listeners, lambda: version.value)
    on_ready()
    await signals.drain.wait()
    await server.drain_calls(signals.abort)

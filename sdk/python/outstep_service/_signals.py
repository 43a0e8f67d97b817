"""Shutdown in two stages."""

import asyncio
import contextlib
import os
import signal
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

_STOP_SIGNALS = (signal.SIGINT, signal.SIGTERM)
# timeout(1) signals a process and then its group, so a SIGTERM this soon is no second request.
_DUPLICATE_SECONDS = 1

_Result = TypeVar("_Result")

# In the thread of run_event_loop, `receivers` has the functions that get the main thread's signals.
_relay = threading.local()


def run_event_loop(run: Callable[[], _Result]) -> _Result:
    """Call `run` in a new thread if this one already runs an event loop, as in Jupyter."""
    if asyncio._get_running_loop() is None:  # it is in asyncio.__all__
        return run()
    receivers: list[Callable[[int], object]] = []

    def relay_signal(number: int, _frame: object) -> None:
        for receiver in receivers:
            receiver(number)

    def run_with_receivers() -> _Result:
        _relay.receivers = receivers
        return run()

    with contextlib.ExitStack() as cleanup, ThreadPoolExecutor(1) as executor:
        if threading.current_thread() is threading.main_thread():
            for number in _STOP_SIGNALS:
                cleanup.callback(signal.signal, number, signal.signal(number, relay_signal))
        return executor.submit(run_with_receivers).result()


def detach_forks_from_signals() -> None:
    """Give each forked process the handlers that this one has now, and no wakeup descriptor.

    A fork shares that descriptor, so the event loop would take the fork's signals for its own.
    """
    handlers = {number: signal.getsignal(number) for number in _STOP_SIGNALS}
    forking_thread = threading.local()

    def block_signals() -> None:  # a signal can arrive before reset_handlers
        forking_thread.mask = signal.pthread_sigmask(signal.SIG_BLOCK, _STOP_SIGNALS)

    def restore_mask() -> None:
        signal.pthread_sigmask(signal.SIG_SETMASK, forking_thread.mask)

    def reset_handlers() -> None:
        while handlers:  # a fork of the fork keeps whatever its parent has installed
            signal.set_wakeup_fd(-1)
            signal.signal(*handlers.popitem())
        restore_mask()

    os.register_at_fork(
        before=block_signals, after_in_parent=restore_mask, after_in_child=reset_handlers
    )


def add_stop_handler(handler: Callable[[int], object]) -> None:
    """Call `handler` in the running loop with the number of each SIGINT or SIGTERM."""
    loop = asyncio.get_running_loop()
    if threading.current_thread() is threading.main_thread():  # no other may handle signals
        for number in _STOP_SIGNALS:
            loop.add_signal_handler(number, handler, number)
    elif hasattr(_relay, "receivers"):
        _relay.receivers.append(lambda number: loop.call_soon_threadsafe(handler, number))


class ShutdownSignals:
    """The first SIGINT or SIGTERM sets `drain`, and the second sets `abort`."""

    def __init__(self) -> None:
        self.drain = asyncio.Event()
        self.abort = asyncio.Event()
        self._drain_time = 0.0
        add_stop_handler(self._handle_signal)

    def _handle_signal(self, number: int) -> None:
        if self.drain.is_set():
            if number == signal.SIGINT or time.monotonic() - self._drain_time > _DUPLICATE_SECONDS:
                self.abort.set()
            return
        self._drain_time = time.monotonic()
        self.drain.set()
        if number == signal.SIGINT:
            print("Finishing the calls. Press Ctrl-C again to abandon them.", file=sys.stderr)

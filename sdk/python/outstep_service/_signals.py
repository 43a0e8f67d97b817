"""Shutdown in two stages."""

import asyncio
import os
import signal
import sys
import threading

_STOP_SIGNALS = (signal.SIGINT, signal.SIGTERM)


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


class ShutdownSignals:
    """The first SIGINT or SIGTERM sets `drain`, and the second sets `abort`."""

    def __init__(self) -> None:
        self.drain = asyncio.Event()
        self.abort = asyncio.Event()
        if threading.current_thread() is threading.main_thread():  # no other may handle signals
            for number in _STOP_SIGNALS:
                asyncio.get_running_loop().add_signal_handler(number, self._handle_signal, number)

    def _handle_signal(self, number: int) -> None:
        if self.drain.is_set():
            self.abort.set()
            return
        self.drain.set()
        if number == signal.SIGINT:
            print("Finishing the calls. Press Ctrl-C again to abandon them.", file=sys.stderr)

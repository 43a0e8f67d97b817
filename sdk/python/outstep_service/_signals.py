"""Shutdown in two stages."""

import asyncio
import signal
import sys
import threading


class ShutdownSignals:
    """The first SIGINT or SIGTERM sets `drain`, and the second sets `abort`."""

    def __init__(self) -> None:
        self.drain = asyncio.Event()
        self.abort = asyncio.Event()
        if threading.current_thread() is threading.main_thread():  # no other may handle signals
            for number in (signal.SIGINT, signal.SIGTERM):
                asyncio.get_running_loop().add_signal_handler(number, self._handle_signal, number)

    def _handle_signal(self, number: int) -> None:
        if self.drain.is_set():
            self.abort.set()
            return
        self.drain.set()
        if number == signal.SIGINT:
            print("Finishing the calls. Press Ctrl-C again to abandon them.", file=sys.stderr)

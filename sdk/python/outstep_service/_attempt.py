"""What a step can learn about its call, and add to it."""

import asyncio
import contextvars
import math
import threading
import warnings
from dataclasses import dataclass, field


@dataclass(frozen=True, slots=True)
class Attempt:
    """The attempt that started a call. A later attempt that joins the call does not change it."""

    # Why the previous response for this step was invalid.
    previous_error: str | None = None
    idempotency_key: str | None = None
    # "ordinary", "hedge", "prediction", "replay" or "rerun"
    kind: str = "ordinary"


@dataclass(slots=True)
class CallState:
    """The part of a call that its step and the service share."""

    headers: dict[bytes, bytes] = field(default_factory=dict)  # with lowercase names
    is_canceled: bool = False
    has_ended: bool = False
    is_in_thread: bool = False  # a thread cannot be interrupted
    usage: dict[str, float] = field(default_factory=dict)
    # The service version after the latest source file that the call has loaded, if any.
    service_version: str | None = None


current_call: contextvars.ContextVar[CallState] = contextvars.ContextVar("call")
serving_threads: set[threading.Thread] = set()  # those with the event loop of a service
_usage_lock = threading.Lock()


def raise_if_canceled() -> None:
    """End a `def` step if no worker waits for it any longer. Call it between two model calls."""
    call = current_call.get(None)
    if call is not None and call.is_canceled:
        raise asyncio.CancelledError


def get_attempt() -> Attempt:
    """Return the current attempt. Outside a service, as in a test, it is an ordinary first one."""
    headers = current_call.get(CallState()).headers

    def get_header(name: bytes) -> str | None:
        return headers.get(name, b"").decode("latin-1") or None

    return Attempt(
        get_header(b"outstep-previous-error"),
        get_header(b"idempotency-key"),
        get_header(b"outstep-attempt-kind") or "ordinary",
    )


def _may_belong_to_step(thread: threading.Thread) -> bool:
    """A notebook may call a step directly while another thread serves it."""
    is_main = thread is threading.main_thread()
    return thread in serving_threads or (bool(serving_threads) and not is_main)


def report_usage(**amounts: float) -> None:
    """Add `amounts` to the usage of the current call, which counts even if the step then raises.

    Outside a service, as in a test, it only checks `amounts`.
    """
    for name, amount in amounts.items():
        if isinstance(amount, bool) or not math.isfinite(amount):
            raise ValueError(f"the usage {name} must be a finite number, got {amount!r}")
    if (call := current_call.get(None)) is not None:
        if call.has_ended:
            warnings.warn(
                "report_usage follows the end of its step, so it is not counted", stacklevel=2
            )
        with _usage_lock:
            for name, amount in amounts.items():
                call.usage[name] = call.usage.get(name, 0) + float(amount)
    elif _may_belong_to_step(threading.current_thread()):
        raise RuntimeError(
            "report_usage was called outside a step, so no call can be charged; "
            "run a step's own threads in contextvars.copy_context()"
        )

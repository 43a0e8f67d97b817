"""Helpers for the tests of a step function."""

import asyncio
import multiprocessing
import os
import time
import traceback
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from multiprocessing.connection import Connection
from typing import Any
from unittest import mock

import time_machine

from ._attempt import CallState
from ._codec import decode_json, encode_json
from ._execution import StepExecutor
from ._protocol import Input, Neighbor, ReceivedMessage, Request, StepFunction

__all__ = ["ImpureStepError", "assert_step_is_pure", "create_request"]

# It changes every field of a date and time.
_CLOCK_OFFSET_SECONDS = ((400 * 24 + 7) * 60 + 23) * 60 + 31
_EXCERPT_RADIUS = 80


class ImpureStepError(AssertionError):
    """A step function returned two different responses to one request."""


def create_request(
    agent_id: str,
    *,
    step: int = 1,
    seed: int = 0,
    x: int = 0,
    y: int = 0,
    public: Any = None,
    private: Any = None,
    room: str | None = None,
    follows: Iterable[str] = (),
    counters: dict[str, int] | None = None,
    neighbors: Iterable[Neighbor] = (),
    params: Any = None,
    inbox: Iterable[ReceivedMessage] | None = None,
    totals: dict[str, int] | None = None,
    inputs: Iterable[Input] = (),
) -> Request:
    """Return a request as a worker sends it. `inbox` or `totals` implies a `lookahead`."""
    request: Request = {
        "run": "test",
        "seed": seed,
        "step": step,
        "agent": {"id": agent_id, "x": x, "y": y, "public": public, "private": private},
        "neighbors": sorted(neighbors, key=lambda neighbor: neighbor["id"]),
    }
    if params is not None:
        request["params"] = params
    if room:
        request["agent"]["room"] = room
    if followed_ids := sorted(set(follows)):
        request["agent"]["follows"] = followed_ids
    if amounts := _normalize_amounts(counters):
        request["agent"]["counters"] = amounts
    if inbox is not None or totals is not None:
        request["inbox"] = sorted(inbox or (), key=lambda item: (item["step"], item["from"]))
        request["totals"] = _normalize_amounts(totals)
    if due_inputs := sorted(inputs, key=lambda item: item["step"]):
        request["inputs"] = due_inputs
    return request


def _normalize_amounts(amounts: dict[str, int] | None) -> dict[str, int]:
    return {name: amount for name, amount in sorted((amounts or {}).items()) if amount}


@dataclass(frozen=True)
class _Trial:
    """Calls that one child process makes."""

    description: str
    request_indexes: list[int]
    is_concurrent: bool = False
    prepare_process: Callable[[], None] | None = None
    hash_seed: int | None = None  # if set, the child is a new interpreter and not a fork


def assert_step_is_pure(
    step: StepFunction, requests: Iterable[Request], *, vary_hash_seed: bool = False
) -> None:
    """Raise ImpureStepError if a response to one of `requests` depends on more than that request.

    Each request is first answered alone. All are then answered twice in order, in reverse order,
    concurrently, and at another time and zone. All but `usage` must stay equal, byte for byte.
    Each trial is a fork of the calling process, so mocks apply and no trial sees another's memory.
    Replace a paid or nondeterministic model with a mock: each request is called at least 8 times.

    `vary_hash_seed` also detects a dependence on `hash` or on the order of a set. It imports `step`
    by name in new interpreters, where the caller's mocks do not apply, so it is off by default.
    """
    requests = list(requests)
    if not requests:
        raise ValueError("requests is empty")
    bodies = [encode_json(request) for request in requests]
    indexes = list(range(len(bodies)))
    expected = [_run_trial(step, bodies, _Trial("alone", [index]))[0] for index in indexes]
    trials = [
        _Trial("repeated or after other calls", indexes * 2),
        _Trial("in reverse order", indexes[::-1]),
        _Trial("concurrently with other calls", indexes * 2, is_concurrent=True),
        _Trial("at another clock time", indexes, prepare_process=_shift_clock),
        _Trial("in another time zone", indexes, prepare_process=_change_time_zone),
    ]
    if vary_hash_seed:
        trials += [
            _Trial(f"with PYTHONHASHSEED={seed}", indexes, hash_seed=seed) for seed in (1, 2, 3)
        ]
    for trial in trials:
        responses = _run_trial(step, bodies, trial)
        for index, actual in zip(trial.request_indexes, responses, strict=True):
            if actual != expected[index]:
                message = _describe_difference(requests[index], trial, expected[index], actual)
                raise ImpureStepError(message)


def _describe_difference(request: Request, trial: _Trial, expected: str, actual: str) -> str:
    offset = next(index for index, character in enumerate(expected) if character != actual[index])
    excerpt = slice(max(0, offset - _EXCERPT_RADIUS), offset + _EXCERPT_RADIUS)
    return (
        f"step {request['step']} of agent {request['agent']['id']!r} depends on more than its "
        f"request; the responses differ at character {offset}\n"
        f"  called alone: {expected[excerpt]}\n"
        f"  called {trial.description}: {actual[excerpt]}"
    )


def _run_trial(step: StepFunction, bodies: list[bytes], trial: _Trial) -> list[str]:
    """Return the response of each call of `trial`."""
    context: Any = multiprocessing.get_context("fork" if trial.hash_seed is None else "spawn")
    environment = {} if trial.hash_seed is None else {"PYTHONHASHSEED": str(trial.hash_seed)}
    receiver, sender = context.Pipe(duplex=False)
    process = context.Process(target=_report_trial, args=(step, bodies, trial, sender))
    with sender, mock.patch.dict(os.environ, environment):
        process.start()
    try:
        result: list[str] | str = receiver.recv()
    except EOFError:
        result = "its process exited"
    finally:
        receiver.close()
        process.kill()
        process.join()
    if isinstance(result, str):
        raise AssertionError(f"the step function failed when called {trial.description}: {result}")
    return result


def _report_trial(
    step: StepFunction, bodies: list[bytes], trial: _Trial, sender: Connection
) -> None:
    """Send the responses, or else a traceback. This runs in the child process."""
    if trial.prepare_process is not None:
        trial.prepare_process()
    try:
        sender.send(asyncio.run(_make_calls(step, bodies, trial)))
    except BaseException:
        sender.send(traceback.format_exc())


def _shift_clock() -> None:
    time_machine.travel(time.time() + _CLOCK_OFFSET_SECONDS).start()


def _change_time_zone() -> None:
    """This needs its own trial, since the two offsets could cancel."""
    os.environ["TZ"] = "TEST+11:23"  # no real zone has this offset
    time.tzset()


async def _make_calls(step: StepFunction, bodies: list[bytes], trial: _Trial) -> list[str]:
    executor = StepExecutor(step)

    async def make_call(index: int) -> str:
        response = decode_json(await executor.call_step(decode_json(bodies[index]), CallState()))
        if not isinstance(response, dict):
            raise TypeError(f"a step must return a dictionary, got {type(response).__name__}")
        # outstep saves neither usage nor the order of the top-level keys.
        saved = {key: response[key] for key in sorted(response) if key != "usage"}
        return encode_json(saved).decode()

    if trial.is_concurrent:
        return await asyncio.gather(*map(make_call, trial.request_indexes))
    return [await make_call(index) for index in trial.request_indexes]

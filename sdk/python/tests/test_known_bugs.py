"""Shows the README's known issues of the package. Each test asserts the correct behavior."""

import datetime
import os
import select
import signal
import time

import pytest
from outstep_service import Request, Response
from outstep_service.testing import ImpureStepError, assert_step_is_pure, create_request
from service_process import BLOCKED_STEPS, Service, StartService, read_reply, wait_until

# The time after which an event that is due at once counts as missing.
GRACE_SECONDS = 3


def expect_failure(message: str) -> pytest.MarkDecorator:
    """Require that the test fails, and only at the assertion that has `message`."""
    return pytest.mark.xfail(strict=True, raises=pytest.RaisesExc(AssertionError, match=message))


def step_with_current_year(request: Request) -> Response:
    return {"output": datetime.datetime.now(datetime.timezone.utc).year}


def is_serving(service: Service) -> bool:
    assert service.process.stdout is not None
    return "Serving on" in service.process.stdout.readline()


@expect_failure("counts as pure")
def test_purity_check_finds_a_step_that_reads_the_date() -> None:
    try:
        assert_step_is_pure(step_with_current_year, [create_request("ada"), create_request("bo")])
    except ImpureStepError:
        return
    raise AssertionError("a step that reads the current year counts as pure")


@expect_failure("was not canceled")
def test_disconnect_after_a_large_request_cancels_the_call(start_service: StartService) -> None:
    service = start_service(BLOCKED_STEPS["async"])
    connection = service.send_request({"padding": "x" * 200_000})
    service.wait_for_events("start")
    connection.close()
    time.sleep(GRACE_SECONDS)
    assert service.list_event_pids("cancel"), "the call was not canceled"


@expect_failure("has exited")
def test_terminating_a_forked_child_leaves_the_service_running(start_service: StartService) -> None:
    service = start_service("""
        import multiprocessing

        def step(request):
            context = multiprocessing.get_context("fork")
            started = context.Event()
            child = context.Process(target=lambda: (started.set(), time.sleep(5)))
            child.start()
            started.wait()
            child.terminate()
            child.join()
            return {}
        """)
    assert service.call_step()[0] == 200
    time.sleep(GRACE_SECONDS)
    assert service.process.poll() is None, "the service has exited"


@expect_failure("got no reply")
def test_frozen_process_does_not_block_a_retry_in_another(start_service: StartService) -> None:
    flags = "--processes=2", "--cancel-delay=0.1", "--max-join-age=0.1"
    service = start_service(BLOCKED_STEPS["async"], *flags)
    first = service.send_request(key="key")
    [owner_pid] = service.wait_for_events("start")
    os.kill(owner_pid, signal.SIGSTOP)
    first.close()
    service.release_steps()
    assert service.call_step(key="other key")[0] == 200
    retry = service.send_request(key="key")
    assert select.select([retry.sock], [], [], GRACE_SECONDS)[0], "the retry got no reply"


@expect_failure("was canceled")
def test_sigterm_finishes_a_call_that_another_process_joined(start_service: StartService) -> None:
    service = start_service(BLOCKED_STEPS["async"], "--processes=2", "--cancel-delay=3600")
    first = service.send_request(key="key")
    [owner_pid] = service.wait_for_events("start")
    os.kill(owner_pid, signal.SIGSTOP)  # so that the other process accepts the retry
    first.close()
    retry = service.send_request(key="key")
    time.sleep(1)
    os.kill(owner_pid, signal.SIGCONT)
    time.sleep(1)
    service.process.terminate()
    time.sleep(GRACE_SECONDS)
    service.release_steps()
    wait_until(lambda: service.list_event_pids("cancel") or service.list_event_pids("finish"))
    assert not service.list_event_pids("cancel"), "the joined call was canceled"
    assert read_reply(retry)[0] == 200


@expect_failure("was refused")
def test_step_may_return_an_integer_scalar_of_another_type(start_service: StartService) -> None:
    service = start_service("""
        class Scalar:  # has the conversions of numpy.int64
            item = tolist = __index__ = __int__ = lambda self: 3

        def step(request):
            return {"x": Scalar()}
        """)
    assert service.call_step() == (200, b'{"x":3}'), "the scalar was refused"


@expect_failure("unrecognized arguments")
def test_program_may_have_its_own_flags(start_service: StartService) -> None:
    service = start_service("def step(request): return {}", "--town=harbor")
    assert is_serving(service), service.read_log()


@expect_failure("RuntimeError")
def test_service_starts_inside_a_running_event_loop(start_service: StartService) -> None:
    service = start_service("""
        def step(request):
            return {}

        async def run_notebook_cell():
            serve_steps(step)

        asyncio.run(run_notebook_cell())
        """)
    assert is_serving(service), service.read_log()

import asyncio
import functools
import os
import signal
import socket
from unittest import mock

import pytest
from outstep_service._signals import ShutdownSignals
from service_process import BLOCKED_STEPS, Service, StartService, read_reply, wait_until

EMPTY_STEP = "step = lambda request: record_event('start') or {}"

for_each_process_count = pytest.mark.parametrize("process_count", [1, 2])


def wait_until_port_is_closed(service: Service) -> None:
    def is_port_closed() -> bool:
        with socket.socket() as client:
            return client.connect_ex(("127.0.0.1", service.port)) != 0

    wait_until(is_port_closed)


@for_each_process_count
@pytest.mark.parametrize("stop_signal", [signal.SIGINT, signal.SIGTERM])
def test_first_signal_lets_running_calls_finish(
    start_service: StartService, process_count: int, stop_signal: int
) -> None:
    service = start_service(BLOCKED_STEPS["def"], f"--processes={process_count}")
    connection = service.send_request(key="key")
    service.wait_for_events("start")
    os.killpg(service.process.pid, stop_signal)
    wait_until_port_is_closed(service)
    service.release_steps()
    assert read_reply(connection)[0] == 200
    assert service.wait_for_exit() == 0
    assert "Traceback" not in service.read_log()


@for_each_process_count
def test_second_signal_abandons_a_call_that_hangs(
    start_service: StartService, process_count: int
) -> None:
    service = start_service(BLOCKED_STEPS["def"], f"--processes={process_count}")
    connection = service.send_request({"ignores_cancellation": True})
    service.wait_for_events("start")
    service.process.send_signal(signal.SIGINT)
    wait_until_port_is_closed(service)
    service.process.send_signal(signal.SIGINT)
    assert service.wait_for_exit() == 0
    assert "Traceback" not in service.read_log()
    with pytest.raises(ConnectionError):
        read_reply(connection)


def test_children_exit_with_a_killed_supervisor(start_service: StartService) -> None:
    service = start_service(EMPTY_STEP, "--processes=2")
    assert service.call_step()[0] == 200
    assert list(service.directory.glob("outstep-*"))
    service.process.kill()
    wait_until_port_is_closed(service)
    assert not list(service.directory.glob("outstep-*"))


def test_crashed_child_is_replaced_unless_the_code_has_changed(start_service: StartService) -> None:
    service = start_service("step = lambda request: request and os._exit(9)", "--processes=2")

    def crash_children(count: int) -> None:
        for _ in range(count):
            with pytest.raises(ConnectionError):
                service.call_step({"crash": True})

    crash_children(3)
    assert service.call_step() == (200, b"{}")
    os.utime(service.directory / "program.py", (0, 0))
    while service.process.poll() is None:
        crash_children(1)
    assert service.wait_for_exit() == 1
    assert "program.py' has changed" in service.read_log()


def test_child_that_cannot_start_stops_the_service(start_service: StartService) -> None:
    service = start_service(f"open('exclusive', 'x')\n{EMPTY_STEP}", "--processes=2")
    assert service.wait_for_exit() == 1
    assert "before it reached serve_steps" in service.read_log()


def test_each_child_has_the_threads_that_the_program_starts(start_service: StartService) -> None:
    source = """
        loop = asyncio.new_event_loop()
        threading.Thread(target=loop.run_forever, daemon=True).start()
        os.makedirs("data", exist_ok=True)
        os.chdir("data")
        step = lambda request: asyncio.run_coroutine_threadsafe(asyncio.sleep(0, {}), loop).result()
        """
    assert start_service(source, "--processes=2").call_step(key="key") == (200, b"{}")


def test_second_service_cannot_share_the_port(start_service: StartService) -> None:
    second = start_service(EMPTY_STEP, f"--port={start_service(EMPTY_STEP).port}")
    assert second.wait_for_exit() == 1
    assert "Address already in use" in second.read_log()


@pytest.mark.parametrize(
    "flag", ["--processes=0", "--port=70000", "--max-calls=1000000", "--cancel-delay=nan"]
)
def test_invalid_flag_is_named(start_service: StartService, flag: str) -> None:
    service = start_service(EMPTY_STEP, flag)
    assert service.wait_for_exit() == 2
    assert f"{flag.partition('=')[0]} must be from" in service.read_log()


@for_each_process_count
def test_terminating_a_fork_ends_only_that_fork(
    start_service: StartService, process_count: int
) -> None:
    source = """
        import multiprocessing

        def step(request):
            child = multiprocessing.get_context("fork").Process(target=time.sleep, args=(5,))
            child.start()
            time.sleep(request["delay"])
            child.terminate()
            child.join()
            return {"output": child.exitcode}
        """
    service = start_service(source, f"--processes={process_count}")
    for delay in (0, 0.2, 0):
        assert service.call_step({"delay": delay}) == (200, b'{"output":-15}')
    assert service.read_log() == ""


def test_child_is_not_replaced_after_a_change_of_a_module_that_a_step_imports(
    start_service: StartService,
) -> None:
    source = "step = lambda request: os._exit(9) if request else __import__('helper').RESPONSE"
    service = start_service(source, "--processes=2")
    (service.directory / "helper.py").write_text("RESPONSE = {}")
    os.utime(service.directory / "helper.py", (0, 0))
    assert service.call_step() == (200, b"{}")
    log_paths = functools.partial(service.directory.glob, "outstep-*/*.sources")
    wait_until(lambda: any("/helper.py" in path.read_text() for path in log_paths()))
    (service.directory / "helper.py").write_text("RESPONSE = {'output': 2}")
    os.utime(service.directory / "helper.py", (0, 0))
    with pytest.raises(ConnectionError):
        service.call_step({"crash": True})
    wait_until(lambda: "helper.py' has changed" in service.read_log())


def test_child_is_not_replaced_after_a_change_that_keeps_the_time_and_size(
    start_service: StartService,
) -> None:
    service = start_service("step = lambda request: os._exit(9)", "--processes=2")
    assert service.port
    path = service.directory / "program.py"
    status = path.stat()
    path.write_text(path.read_text().replace("exit(9)", "exit(8)"))
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
    with pytest.raises(ConnectionError):
        service.call_step()
    wait_until(lambda: "exited with status 9" in service.read_log())
    assert "program.py' has changed" in service.read_log()


def test_replacement_exits_if_a_module_changes_during_its_startup(
    start_service: StartService,
) -> None:
    source = """
        if os.path.exists("release"):
            with open(__file__, "a") as file:
                file.write("pass")
        step = lambda request: os._exit(9)
        """
    service = start_service(source, "--processes=2")
    assert service.port
    service.release_steps()
    with pytest.raises(ConnectionError):
        service.call_step()
    wait_until(lambda: "program.py' has changed" in service.read_log())


def test_program_may_have_its_own_flags(start_service: StartService) -> None:
    service = start_service("def step(request): return {}", "--town=harbor", "--max", "3", "--sort")
    assert service.call_step() == (200, b"{}")
    assert "--town --max --sort" in service.read_log()


def test_misspelled_flag_is_refused(start_service: StartService) -> None:
    service = start_service("def step(request): return {}", "--max_calls=3")
    assert service.wait_for_exit() == 2
    assert "did you mean --max-calls" in service.read_log()


@pytest.mark.parametrize("process_count", [1, 2])
def test_service_runs_and_drains_inside_a_running_event_loop(
    start_service: StartService, process_count: int
) -> None:
    source = """
        async def run_notebook_cell():
            serve_steps(step)

        sys.exit(asyncio.run(run_notebook_cell()))
        """
    service = start_service(BLOCKED_STEPS["def"] + source, f"--processes={process_count}")
    connection = service.send_request()
    service.wait_for_events("start")
    service.process.send_signal(signal.SIGINT)
    wait_until(lambda: "Finishing the calls" in service.read_log())
    service.release_steps()
    assert read_reply(connection)[0] == 200
    assert service.wait_for_exit() == 0


def test_a_duplicate_sigterm_abandons_no_call() -> None:
    async def send_signals() -> list[bool]:
        signals, results = ShutdownSignals(), []
        for seconds in (100, 100.5, 102):
            with mock.patch("time.monotonic", return_value=seconds):
                signals._handle_signal(signal.SIGTERM)
            results.append(signals.abort.is_set())
        return results

    assert asyncio.run(send_signals()) == [False, False, True]

import os
import signal
import time

import pytest
from service_process import BLOCKED_STEPS, StartService, read_reply

# Lets the service process something that has no visible effect.
SETTLE_SECONDS = 0.3

for_each_kind = pytest.mark.parametrize("kind", BLOCKED_STEPS)


@for_each_kind
@pytest.mark.parametrize("process_count", [1, 3])
def test_attempts_with_one_key_share_one_call(
    start_service: StartService, kind: str, process_count: int
) -> None:
    service = start_service(BLOCKED_STEPS[kind], f"--processes={process_count}")
    connections = [service.send_request(key=f"key-{index // 10}") for index in range(100)]
    service.wait_for_events("start", 10)
    time.sleep(3 * SETTLE_SECONDS)
    assert len(service.list_event_pids("start")) == 10
    service.release_steps()
    assert {read_reply(connection)[0] for connection in connections} == {200}


@for_each_kind
def test_retry_on_another_process_keeps_a_disconnected_call_alive(
    start_service: StartService, kind: str
) -> None:
    service = start_service(BLOCKED_STEPS[kind], "--processes=3", "--cancel-delay=1")
    first = service.send_request(key="key")
    [owner_pid] = service.wait_for_events("start")
    os.kill(owner_pid, signal.SIGSTOP)  # so that another process accepts the retry
    first.close()
    retry = service.send_request(key="key")
    time.sleep(SETTLE_SECONDS)
    os.kill(owner_pid, signal.SIGCONT)
    time.sleep(1 + SETTLE_SECONDS)
    service.release_steps()
    assert read_reply(retry) == (200, b'{"output":%d}' % owner_pid)
    assert service.list_event_pids("start") == [owner_pid]


def test_call_is_canceled_once_its_attempts_on_all_processes_disconnect(
    start_service: StartService,
) -> None:
    service = start_service(BLOCKED_STEPS["async"], "--processes=2", "--cancel-delay=0.1")
    first = service.send_request(key="key")
    [owner_pid] = service.wait_for_events("start")
    os.kill(owner_pid, signal.SIGSTOP)
    second = service.send_request(key="key")
    time.sleep(SETTLE_SECONDS)
    os.kill(owner_pid, signal.SIGCONT)
    time.sleep(SETTLE_SECONDS)
    first.close()
    time.sleep(SETTLE_SECONDS)
    assert service.list_event_pids("cancel") == []
    second.close()
    service.wait_for_events("cancel")


def test_joined_attempt_runs_the_call_itself_if_the_owner_dies(start_service: StartService) -> None:
    service = start_service(BLOCKED_STEPS["async"], "--processes=2")
    first = service.send_request(key="key")
    [owner_pid] = service.wait_for_events("start")
    os.kill(owner_pid, signal.SIGSTOP)
    second = service.send_request(key="key")
    time.sleep(SETTLE_SECONDS)
    os.kill(owner_pid, signal.SIGKILL)
    first.close()
    service.release_steps()
    assert read_reply(second) == (200, b'{"output":%d}' % service.wait_for_events("start", 2)[1])


@for_each_kind
def test_response_that_nobody_received_is_kept_for_one_retry(
    start_service: StartService, kind: str
) -> None:
    service = start_service(BLOCKED_STEPS[kind], "--cancel-delay=60")
    first = service.send_request(key="key")
    service.wait_for_events("start")
    first.close()
    time.sleep(SETTLE_SECONDS)
    service.release_steps()
    service.wait_for_events("finish")
    for expected_call_count in (1, 2):
        assert service.call_step(key="key")[0] == 200
        assert len(service.list_event_pids("start")) == expected_call_count


@for_each_kind
@pytest.mark.parametrize(("key", "cancel_delay"), [("key", 0.1), (None, 3600)])
def test_disconnect_cancels_the_call_and_frees_its_capacity(
    start_service: StartService, kind: str, key: str | None, cancel_delay: float
) -> None:
    service = start_service(BLOCKED_STEPS[kind], f"--cancel-delay={cancel_delay}", "--max-calls=1")
    first = service.send_request(key=key)
    service.wait_for_events("start")
    first.close()
    service.wait_for_events("cancel")
    service.release_steps()
    time.sleep(SETTLE_SECONDS)
    assert service.call_step(key=key)[0] == 200
    assert service.read_log() == ""


def test_thread_that_ignores_cancellation_is_still_joined_and_counted(
    start_service: StartService,
) -> None:
    service = start_service(BLOCKED_STEPS["def"], "--cancel-delay=0", "--max-calls=1")
    body = {"ignores_cancellation": True}
    first = service.send_request(body, "key")
    service.wait_for_events("start")
    first.close()
    time.sleep(SETTLE_SECONDS)
    retry = service.send_request(body, "key")
    assert service.call_step(body, "other key")[0] == 503
    service.release_steps()
    assert read_reply(retry)[0] == 200
    assert len(service.list_event_pids("start")) == 1


@for_each_kind
def test_retry_replaces_a_call_that_hangs(start_service: StartService, kind: str) -> None:
    service = start_service(BLOCKED_STEPS[kind], "--cancel-delay=3600", "--max-join-age=0.1")
    first = service.send_request(key="key")
    service.wait_for_events("start")
    first.close()
    time.sleep(SETTLE_SECONDS)
    retry = service.send_request(key="key")
    service.wait_for_events("cancel")
    service.wait_for_events("start", 2)
    service.release_steps()
    assert read_reply(retry)[0] == 200


def test_response_to_a_joined_attempt_is_kept_for_one_retry(start_service: StartService) -> None:
    service = start_service(BLOCKED_STEPS["async"], "--cancel-delay=60")
    first = service.send_request(key="key")
    service.wait_for_events("start")
    first.close()
    second = service.send_request(key="key")
    time.sleep(SETTLE_SECONDS)
    service.release_steps()
    assert read_reply(second)[0] == 200  # A worker whose timeout expires now discards it.
    for expected_call_count in (1, 2):
        assert service.call_step(key="key")[0] == 200
        assert len(service.list_event_pids("start")) == expected_call_count


def test_disconnect_after_a_large_request_cancels_the_call(start_service: StartService) -> None:
    service = start_service(BLOCKED_STEPS["async"])
    for index, byte_count in enumerate(range(70_000, 400_000, 30_000)):
        connection = service.send_request({"private": "x" * byte_count})
        service.wait_for_events("start", index + 1)
        connection.close()
        service.wait_for_events("cancel", index + 1)


def test_frozen_owner_is_killed_so_that_a_retry_runs_the_call(start_service: StartService) -> None:
    service = start_service(BLOCKED_STEPS["async"], "--processes=2", "--max-join-age=1")
    first = service.send_request(key="key")
    os.kill(service.wait_for_events("start")[0], signal.SIGSTOP)
    first.close()
    retry = service.send_request(key="key")
    service.wait_for_events("start", 2)
    service.release_steps()
    assert read_reply(retry)[0] == 200


def test_draining_owner_finishes_a_call_joined_through_a_peer(start_service: StartService) -> None:
    service = start_service(BLOCKED_STEPS["async"], "--processes=2", "--cancel-delay=60")
    first = service.send_request(key="key")
    [owner_pid] = service.wait_for_events("start")
    os.kill(owner_pid, signal.SIGSTOP)
    first.close()
    retry = service.send_request(key="key")
    time.sleep(3 * SETTLE_SECONDS)
    os.kill(owner_pid, signal.SIGCONT)
    time.sleep(3 * SETTLE_SECONDS)
    service.process.terminate()
    time.sleep(SETTLE_SECONDS)
    service.release_steps()
    assert read_reply(retry) == (200, b'{"output":%d}' % owner_pid)
    assert service.wait_for_exit() == 0

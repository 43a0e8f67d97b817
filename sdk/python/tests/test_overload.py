import contextlib
import os
import signal
import socket
import time

import pytest
from service_process import BLOCKED_STEPS, StartService, read_reply


@pytest.mark.parametrize("kind", BLOCKED_STEPS)
def test_call_above_the_limit_is_refused_before_it_starts(
    start_service: StartService, kind: str
) -> None:
    service = start_service(BLOCKED_STEPS[kind], "--max-calls=2")
    connections = [service.send_request(key=key) for key in ("a", "b")]
    service.wait_for_events("start", 2)
    connections.append(service.send_request(key="a"))  # joining needs no capacity
    status, body = service.call_step(key="c")
    assert status == 503 and b"limit of 2 concurrent calls" in body
    assert len(service.list_event_pids("start")) == 2
    service.release_steps()
    assert [read_reply(connection)[0] for connection in connections] == [200] * 3
    assert service.call_step(key="c")[0] == 200


def test_no_call_is_refused_while_a_process_has_room(start_service: StartService) -> None:
    service = start_service(BLOCKED_STEPS["async"], "--processes=2", "--max-calls=5")
    connections = [service.send_request()]
    [slow_pid] = service.wait_for_events("start")
    os.kill(slow_pid, signal.SIGSTOP)
    connections += [service.send_request() for _ in range(9)]
    service.wait_for_events("start", 6)
    time.sleep(0.3)  # lets the full process accept as many as it will
    os.kill(slow_pid, signal.SIGCONT)
    service.wait_for_events("start", 10)
    assert service.call_step()[0] == 503
    service.release_steps()
    assert [read_reply(connection)[0] for connection in connections] == [200] * 10


def test_every_admitted_call_has_a_descriptor_for_its_model(start_service: StartService) -> None:
    service = start_service("""
        resource.setrlimit(resource.RLIMIT_NOFILE, (64, 300))
        async def step(request):
            record_event("start")
            while not os.path.exists("release"):
                await asyncio.sleep(0.01)
            return {"output": os.dup(2)}
        """)
    calls = [service.send_request() for _ in range(22)]
    service.wait_for_events("start", 22)
    assert service.call_step()[0] == 503
    with contextlib.ExitStack() as idle_connections:
        for _ in range(400):
            idle_connections.enter_context(socket.create_connection(("127.0.0.1", service.port)))
        time.sleep(0.3)  # lets the service accept as many as it will
        service.release_steps()
        assert {call.getresponse().status for call in calls} == {200}
    assert service.call_step()[0] == 200


def test_call_whose_thread_cannot_start_is_refused(start_service: StartService) -> None:
    service = start_service("""
        threading.stack_size(1 << 60)
        step = lambda request: record_event("start")
        """)
    status, body = service.call_step()
    assert status == 503 and b"start new thread" in body
    assert service.list_event_pids("start") == []


def test_calls_behind_a_blocked_event_loop_are_refused(start_service: StartService) -> None:
    service = start_service("""
        sys.modules["outstep_service._capacity"]._MAX_LAG_SECONDS = 2
        async def step(request):
            time.sleep(request.get("seconds", 0))
            return {}
        """)
    assert service.call_step()[0] == 200
    os.kill(service.process.pid, signal.SIGSTOP)
    connections = [service.send_request({"seconds": 2.1}) for _ in range(5)]
    os.kill(service.process.pid, signal.SIGCONT)
    replies = sorted(map(read_reply, connections))
    assert [status for status, _ in replies] == [200, 503, 503, 503, 503]
    assert b"blocking calls" in replies[-1][1]
    assert service.call_step()[0] == 200

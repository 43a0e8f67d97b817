import json

import pytest
from outstep_service import create_random, derive_child_id
from outstep_service.testing import create_request
from service_process import StartService, read_reply


@pytest.mark.parametrize(
    "definition",
    [
        "step = lambda request: request",
        "step = echo",
        "step = lambda request: echo(request)",
        "step = lambda request: asyncio.run(echo(request))",
        "class Step:\n async def __call__(self, request): return request\nstep = Step()",
    ],
)
def test_every_kind_of_callable_passes_all_keys_through(
    start_service: StartService, definition: str
) -> None:
    service = start_service(f"async def echo(request): return request\n{definition}")
    body = '{"params":{"tax":0.2},"idle":{"steps":3,"path":[[1,2]]},"output":"Café 😀"}'.encode()
    assert service.call_step(body) == (200, body)


@pytest.mark.parametrize("keyword", ["def", "async def"])
def test_failure_affects_only_its_call(start_service: StartService, keyword: str) -> None:
    service = start_service(f"""
        ERRORS = [KeyError("mood"), TemporaryError("quota é"), SystemExit(3), StopIteration(),
                  asyncio.CancelledError()]
        {keyword} step(request):
            if "index" in request:
                raise ERRORS[request["index"]]
            return {{"output": float(request["number"])}}
        """)
    for body, expected_status, expected_text in [
        ({"index": 0}, 422, "KeyError('mood')"),
        ({"index": 1}, 503, "quota é"),
        ({"index": 2}, 422, "SystemExit(3)"),
        ({"index": 3}, 422, "StopIteration"),
        ({"index": 4}, 422, "CancelledError"),
        ({"number": "nan"}, 422, "Out of range float"),
        ({"number": "1"}, 200, "1.0"),
    ]:
        status, reply = service.call_step(body, key="a failure is not retained")
        assert status == expected_status and expected_text in reply.decode()
    assert "KeyError: 'mood'" in service.read_log()


def test_invalid_request_does_not_reach_the_step(start_service: StartService) -> None:
    service = start_service("step = lambda request: record_event('start')")
    service.send_request(b"{", None, **{"Content-Length": "9"}).close()
    assert service.call_step(Origin="https://example.com")[0] == 403
    assert service.call_step(key="k" * 4097)[0] == 400
    for body in (b"", b"{", b"[]", b'{"a":"\xff"}', b"[" * 100_000):
        assert service.call_step(body)[0] == 400
    assert service.list_event_pids("start") == []


def test_crowd_with_the_largest_public_values_is_accepted(start_service: StartService) -> None:
    service = start_service("step = lambda request: {'output': len(request['neighbors'])}")
    assert service.call_step({"neighbors": ["a" * 16_384] * 3000}) == (200, b'{"output":3000}')


def test_blocking_calls_run_at_once_and_share_globals(start_service: StartService) -> None:
    service = start_service("""
        barrier = threading.Barrier(200)
        step = lambda request: {"output": barrier.wait()}
        """)
    for _ in range(2):  # with new threads, and with reused ones
        connections = [service.send_request() for _ in range(200)]
        outputs = {json.loads(read_reply(item)[1])["output"] for item in connections}
        assert outputs == set(range(200))


def test_service_runs_outside_the_main_thread(start_service: StartService) -> None:
    service = start_service("""
        threading.Thread(target=serve_steps, args=[lambda request: {}]).start()
        threading.Event().wait()
        """)
    assert service.call_step() == (200, b"{}")


def test_random_numbers_match_the_first_release() -> None:
    assert create_random(create_request("ada", seed=7, step=3)).getrandbits(32) == 848271170


def test_child_id_equals_the_servers() -> None:
    assert derive_child_id(create_request("ewe", step=12), 3) == "12-750b5b57931e4df8f822"

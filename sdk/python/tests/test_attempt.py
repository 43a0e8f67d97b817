"""report_usage and get_attempt."""

import json

import pytest
from outstep_service import Attempt, get_attempt, report_usage
from service_process import StartService, wait_until

SPENDING_STEP = """
    PREFIX def step(request):
        report_usage(tokens=100)
        report_usage(tokens=20, usd=0.5)
        return eval(request["ending"])

    def throw(error):
        raise error
    """


@pytest.mark.parametrize("prefix", ["", "async "])
def test_usage_counts_however_the_call_ends(start_service: StartService, prefix: str) -> None:
    service = start_service(SPENDING_STEP.replace("PREFIX ", prefix))
    for ending, expected_status, expected_tokens in (
        ("{}", 200, 120),
        ("{'usage': {'tokens': 3}}", 200, 123),
        ("throw(TemporaryError('x' * 100_000))", 503, 120),
        ("1 / 0", 422, 120),
        ("None", 422, 120),
        ("{'output': {1}}", 422, 120),
    ):
        status, body = service.call_step({"ending": ending})
        assert status == expected_status, ending
        assert json.loads(body)["usage"] == {"tokens": expected_tokens, "usd": 0.5}, ending
        assert len(body) < 65_536


def test_usage_from_a_thread_without_the_call_is_an_error(start_service: StartService) -> None:
    source = """
        from concurrent.futures import ThreadPoolExecutor

        step = lambda request: ThreadPoolExecutor().submit(report_usage, tokens=1).result()
        """
    status, body = start_service(source).call_step()
    assert status == 422
    assert b"copy_context" in body


def test_usage_after_the_end_of_a_step_causes_a_warning(start_service: StartService) -> None:
    source = """
        async def step(request):
            asyncio.get_running_loop().call_later(0.01, lambda: report_usage(tokens=1))
            return {}
        """
    service = start_service(source)
    assert service.call_step() == (200, b"{}")
    wait_until(lambda: "it is not counted" in service.read_log())


def test_step_sees_its_attempt(start_service: StartService) -> None:
    source = """
        def step(request):
            attempt = get_attempt()
            return {"output": [attempt.previous_error, attempt.idempotency_key, attempt.kind]}
        """
    service = start_service(source)
    assert json.loads(service.call_step()[1])["output"] == [None, None, "ordinary"]
    headers = {"Outstep-Previous-Error": "x is too far", "Outstep-Attempt-Kind": "hedge"}
    _, body = service.call_step(b"{}", "k", **headers)
    assert json.loads(body)["output"] == ["x is too far", "k", "hedge"]


def test_functions_work_outside_a_service() -> None:
    report_usage(tokens=1)
    assert get_attempt() == Attempt()
    with pytest.raises(ValueError, match="tokens must be a finite number"):
        report_usage(tokens=float("nan"))

"""Shows the README's known issues of the package. Each test asserts the correct behavior."""

import pytest
from service_process import Service, StartService


def expect_failure(message: str) -> pytest.MarkDecorator:
    """Require that the test fails, and only at the assertion that has `message`."""
    return pytest.mark.xfail(strict=True, raises=pytest.RaisesExc(AssertionError, match=message))


def is_serving(service: Service) -> bool:
    assert service.process.stdout is not None
    return "Serving on" in service.process.stdout.readline()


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

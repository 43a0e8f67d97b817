import contextlib
import os
import signal
from collections.abc import Iterator
from pathlib import Path

import pytest
from service_process import Service, StartService


@pytest.fixture
def start_service(tmp_path: Path) -> Iterator[StartService]:
    services: list[Service] = []

    def start(source: str, *flags: str) -> Service:
        services.append(Service(tmp_path / str(len(services)), source, flags))
        return services[-1]

    yield start
    for service in services:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(service.process.pid, signal.SIGKILL)
        service.process.communicate()
        for message in ("Exception in callback", "never retrieved", "ASGI", "Unhandled exception"):
            assert message not in service.read_log()

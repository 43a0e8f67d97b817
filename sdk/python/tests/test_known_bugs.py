"""Shows the README's known issues of the package. Each test asserts the correct behavior."""

import json

import pytest
from service_process import StartService, wait_until


@pytest.mark.xfail(strict=True, raises=pytest.RaisesExc(AssertionError, match="different code"))
def test_processes_run_equal_code_if_a_module_changes_during_startup(
    start_service: StartService,
) -> None:
    source = """
        import fcntl

        with open("helper.py", "a") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            file.write(f"VERSION = {os.getpid()}\\n")
            file.flush()
            sys.path_importer_cache.clear()
            import helper

        def step(request):
            return {"output": [os.getpid(), helper.VERSION]}
        """
    service = start_service(source, "--processes=2")
    versions_by_pid: dict[int, int] = {}

    def have_both_answered() -> bool:
        pid, version = json.loads(service.call_step()[1])["output"]
        versions_by_pid[pid] = version
        return len(versions_by_pid) == 2

    wait_until(have_both_answered)
    assert len(set(versions_by_pid.values())) == 1, "the processes run different code"

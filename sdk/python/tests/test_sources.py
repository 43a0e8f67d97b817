"""The first processes of a service must not run different code."""

import contextlib
import json
import os
import signal
import zipfile

import pytest
from service_process import StartService, wait_until

GENERATING_PROGRAM = """
    import fcntl

    with open("helper.py", "a") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        file.truncate(0)
        file.write(f"VERSION = {EXPRESSION}\\n")
        file.flush()
        sys.path_importer_cache.clear()
        import helper

    def step(request):
        return {"output": helper.VERSION}
    """


def test_service_does_not_start_if_a_module_changes_during_startup(
    start_service: StartService,
) -> None:
    source = GENERATING_PROGRAM.replace("EXPRESSION", "os.getpid()")
    service = start_service(source, "--processes=2")
    assert service.process.stdout is not None
    assert service.process.stdout.readline() == "", "the service has started"
    assert service.wait_for_exit() == 1
    assert "helper.py' has changed" in service.read_log()


def test_every_process_may_generate_the_same_module(start_service: StartService) -> None:
    service = start_service(GENERATING_PROGRAM.replace("EXPRESSION", "7"), "--processes=4")
    assert json.loads(service.call_step()[1]) == {"output": 7}


def test_step_does_not_import_another_version_than_another_process(
    start_service: StartService,
) -> None:
    source = "step = lambda request: {'output': [os.getpid(), __import__('helper').VERSION]}"
    service = start_service(source, "--processes=2")
    (service.directory / "helper.py").write_text("VERSION = 1")
    first_pid, _ = json.loads(service.call_step()[1])["output"]
    (service.directory / "helper.py").write_text("VERSION = 22")
    os.kill(first_pid, signal.SIGSTOP)
    with pytest.raises(ConnectionError):
        service.call_step()
    wait_until(lambda: "helper.py' has changed" in service.read_log())


def test_step_may_rewrite_and_import_its_own_module_again(start_service: StartService) -> None:
    source = """
        import tempfile

        sys.dont_write_bytecode = True
        sys.path.append(tempfile.mkdtemp())

        def step(request):
            with open(os.path.join(sys.path[-1], "skill.py"), "w") as file:
                file.write(f"RESPONSE = {request}")
            sys.path_importer_cache.clear()
            sys.modules.pop("skill", None)
            return __import__("skill").RESPONSE
        """
    service = start_service(source, "--processes=2")
    for version in range(3):
        assert json.loads(service.call_step({"output": version})[1]) == {"output": version}


LOADING_PROGRAM = """
    import importlib.util

    class EditableFinder:
        def find_spec(self, name, path, target=None):
            if name == "editable":
                return importlib.util.spec_from_file_location(name, os.path.abspath("helper.py"))

    class WrappingFinder:
        is_searching = False

        def find_spec(self, name, path, target=None):
            if name != "helper" or self.is_searching:
                return None
            self.is_searching = True
            spec = importlib.util.find_spec(name)
            self.is_searching = False
            return importlib.machinery.ModuleSpec(name, spec.loader, origin=spec.origin)

    sys.dont_write_bytecode = True
    sys.meta_path = [WrappingFinder(), *sys.meta_path, EditableFinder()]

    def load_wrapped():
        sys.path.append(os.getcwd())
        return __import__("helper")

    def load_editable():
        return __import__("editable")

    def load_zipped():
        sys.path.append(os.path.abspath("helper.zip"))
        return __import__("zipped")

    def load_directly():
        spec = EditableFinder().find_spec("editable", None)
        module = sys.modules["editable"] = importlib.util.module_from_spec(spec)
        spec.loader.exec_module(module)
        return module

    def step(request):
        return {"output": [os.getpid(), LOAD().VERSION]}
    """


@pytest.mark.parametrize(
    "function_name",
    ["load_editable", "load_zipped", "load_wrapped", "load_directly"],
)
def test_step_does_not_load_another_version_from_outside_the_path_directories(
    start_service: StartService, function_name: str
) -> None:
    service = start_service(LOADING_PROGRAM.replace("LOAD", function_name), "--processes=2")

    def write_module(version: int) -> None:
        (service.directory / "helper.py").write_text(f"VERSION = {version}")
        with zipfile.ZipFile(service.directory / "helper.zip", "w") as archive:
            archive.writestr("zipped.py", f"VERSION = {version}")

    write_module(1)
    first_pid, _ = json.loads(service.call_step()[1])["output"]
    write_module(2)
    os.kill(first_pid, signal.SIGSTOP)
    response = None
    with contextlib.suppress(ConnectionError):
        response = service.call_step()
    assert response is None, "served two versions"
    wait_until(lambda: ".py' has changed" in service.read_log())


def test_service_starts_beside_a_finder_that_asks_all_other_finders(
    start_service: StartService,
) -> None:
    source = """
    class DelegatingFinder:
        def find_spec(self, name, path, target=None):
            finders = (finder for finder in sys.meta_path if finder is not self)
            return next(filter(None, (finder.find_spec(name, path) for finder in finders)), None)

    sys.meta_path.insert(0, DelegatingFinder())

    def step(request):
        return {"output": __import__("colorsys").__name__}
    """
    service = start_service(source, "--processes=2")
    assert json.loads(service.call_step()[1]) == {"output": "colorsys"}

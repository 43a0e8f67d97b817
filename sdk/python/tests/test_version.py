"""Outstep-Service-Version changes exactly if the program's code does."""

import json
import subprocess
import sys
import textwrap
from pathlib import Path

import pytest
from service_process import Service, StartService

# Each loads helper.py only in a step.
LOADING_EXPRESSIONS = {
    "import": "import_helper().VALUE",
    "computed import": "importlib.import_module('help' + 'er').VALUE",
    "spec": "execute_spec(os.path.abspath('help' + 'er.p' + 'y')).VALUE",
    "run_path": "runpy.run_path('helper.py')['VALUE']",
    "exec": "execute_text(open('helper.py').read())",
}
LOADERS = {
    "import": "def import_helper():\n    import helper\n    return helper",
    "spec": "def execute_spec(path):\n"
    "    spec = importlib.util.spec_from_file_location('helper', path)\n"
    "    module = importlib.util.module_from_spec(spec)\n"
    "    spec.loader.exec_module(module)\n"
    "    return module",
    "exec": "def execute_text(text):\n    exec(text, names := {})\n    return names['VALUE']",
}


def build_source(loader: str) -> str:
    return (
        "import importlib.util, runpy\nsys.dont_write_bytecode = True\n"
        f"{LOADERS.get(loader, '')}\n"
        f"step = lambda request: {{'output': request and {LOADING_EXPRESSIONS[loader]}}}"
    )


def call_step(service: Service, request: object) -> tuple[object, str | None]:
    connection = service.send_request(request)
    response = connection.getresponse()
    result = (
        json.loads(response.read()).get("output"),
        response.getheader("Outstep-Service-Version"),
    )
    connection.close()
    return result


def compute_version(directory: Path, source: str, **files: str) -> str:
    """Return the version with which a program in a new `directory` would start."""
    for name, text in files.items():
        path = directory / f"{name.replace('__', '/')}.py"
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(text)
    ending = "\nfrom outstep_service._version import *\nprint(SourceVersion(step).value)"
    (directory / "program.py").write_text("import os, sys\n" + textwrap.dedent(source) + ending)
    environment = {"PYTHONPATH": str(Path(__file__).parents[1])}
    command = [sys.executable, "program.py"]
    return subprocess.check_output(command, cwd=directory, env=environment, text=True)


@pytest.mark.parametrize("loader", LOADING_EXPRESSIONS)
def test_version_covers_a_file_that_only_a_step_loads(tmp_path: Path, loader: str) -> None:
    original, copy, edited = (
        compute_version(tmp_path / str(index), build_source(loader), helper=f"VALUE = {value}")
        for index, value in enumerate((1, 1, 2))
    )
    assert original == copy != edited


def test_version_follows_relative_imports_and_ignores_other_files(tmp_path: Path) -> None:
    source = "def step(request):\n    from town.people import plan"
    files = {"town__people": "def plan():\n    from . import map", "town__map": "", "plot": ""}
    original = compute_version(tmp_path / "original", source, **files)
    assert compute_version(tmp_path / "plot", source, **files | {"plot": "1"}) == original
    assert compute_version(tmp_path / "map", source, **files | {"town__map": "1"}) != original
    assert compute_version(tmp_path / "program", source + " ", **files) != original


@pytest.mark.parametrize("loader", ["spec", "run_path", "exec"])
def test_version_changes_when_a_step_executes_a_changed_file(
    start_service: StartService, loader: str
) -> None:
    service = start_service(build_source(loader))
    _, initial_version = call_step(service, {})
    results = []
    for value in (1, 2, 1):
        (service.directory / "helper.py").write_text(f"VALUE = {value}")
        results.append(call_step(service, {"step": 1}))
    assert initial_version
    assert results[0] == results[2] == (1, initial_version)
    assert results[1][0] == 2
    assert results[1][1] not in (None, initial_version)


def test_version_ignores_an_edit_that_no_step_runs(start_service: StartService) -> None:
    service = start_service("step = lambda request: {'output': 1 / len(request)}")
    expected = call_step(service, {"step": 1})
    with (service.directory / "program.py").open("a") as file:
        file.write("# edited\n")
    assert service.call_step()[0] == 422  # its traceback reads the file
    assert call_step(service, {"step": 1}) == expected


def test_version_ignores_code_that_a_step_generates(start_service: StartService) -> None:
    source = """
        import runpy

        def step(request):
            with open("skill.py", "w") as file:
                file.write(f"RESPONSE = {request}")
            return runpy.run_path("skill.py")["RESPONSE"]
        """
    service = start_service(source)
    first, second = (call_step(service, {"output": value}) for value in (1, 2))
    assert (first[0], second[0], first[1]) == (1, 2, second[1])


def test_processes_share_the_version_of_a_single_one(start_service: StartService) -> None:
    source = "step = lambda request: {}"
    services = start_service(source), start_service(source, "--processes=3")
    assert len({call_step(service, {})[1] for service in services for _ in range(10)}) == 1

import asyncio
import importlib
import os
import subprocess
import sys
import threading
import time
from pathlib import Path

import outstep
import pytest

pandas = pytest.importorskip("pandas")

TOWN = {"seed": 1, "steps": 3, "world": {"width": 9, "height": 9}, "radius": 1, "max_speed": 1}
AGENTS = [{"id": "bo", "x": 5, "y": 0}, {"id": "ada", "x": 0, "y": 0}]


def move_east(request):
    return {"x": request["agent"]["x"] + 1, "output": 2**70 + request["step"]}


@pytest.fixture(scope="module", autouse=True)
def build_command(tmp_path_factory):
    directory = tmp_path_factory.mktemp("bin")
    command = ["go", "build", "-buildvcs=false", "-o", directory, "./cmd/outstep"]
    subprocess.run(command, cwd=Path(__file__).parents[3], check=True)
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PATH", str(directory), prepend=os.pathsep)
        patch.delenv("OUTSTEP_TOKEN", raising=False)
        yield


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with outstep.start_local(tmp_path_factory.mktemp("data"), slots=8) as started:
        yield started


def test_runs_go_from_a_frame_to_a_frame(cluster):
    async def stay(request):
        await asyncio.sleep(0)
        return {"room": "hall"}

    agents = pandas.DataFrame(AGENTS).assign(age=[30.5, None]).set_index("id")
    scenario = TOWN | {"agents": {"columns": {"public": ["age"]}}}
    runs = [
        cluster.submit(scenario, agents=agents, step=step, run_id=run_id, labels=labels)
        for run_id, step, labels in [("east", move_east, {"v": 7}), ("stay", stay, {"x": "007"})]
    ]
    cluster.wait(runs)
    frame = cluster.read_frame(runs, steps="last")
    assert frame.drop(columns=["step", "y", "private"]).fillna("-").to_dict("list") == {
        "run": ["east", "east", "stay", "stay"],
        "v": ["7", "7", "-", "-"],
        "labels:x": ["-", "-", "007", "007"],
        "id": ["ada", "bo"] * 2,
        "x": [3, 8, 0, 5],
        "public": [{"age": None}, {"age": 30.5}] * 2,
        "output": [2**70 + 3, 2**70 + 3, "-", "-"],
        "room": ["-", "-", "hall", "hall"],
    }
    assert list(cluster.read_frame("east", fields=["x"], box=(0, 8, 8, 8))) == ["run", "v", "x"]
    assert [run.id for run in cluster.list_runs(labels={"v": 7})] == ["east"]


def test_a_connected_client_streams_a_run_and_needs_partial_to_read_it(cluster, tmp_path):
    gate = threading.Event()

    def step(request):
        assert request["step"] < 2 or gate.wait(60)
        return move_east(request) | {"public": request["params"]}

    path = tmp_path / "gated.yaml"
    path.write_text(f"{TOWN | {'agents': {'file': 'missing.csv'}}}")
    with pytest.raises(outstep.OutstepError, match="token"):
        outstep.connect(cluster.servers, "wrong")
    with outstep.connect(cluster.servers, cluster.create_token("write")) as connected:
        run = connected.submit(path, agents=AGENTS, step=step, overrides={"params.code": "007"})
        steps = run.stream_steps(first_step=1, fields=["x", "public"], box=(0, 0, 2, 0))
        assert next(steps) == [{"x": 1, "public": {"code": "007"}}]
        with pytest.raises(TimeoutError):
            connected.wait([run], timeout=0.3)
        with pytest.raises(outstep.OutstepError, match="'gated' is running, at step 1 of 3"):
            connected.read_frame([run])
        assert len(connected.read_frame([run], partial=True)) == 4
        gate.set()
        assert [len(records) for records in steps] == [1, 0]


def test_an_input_reaches_its_agent_once(cluster):
    gate = threading.Event()

    def step(request):
        assert gate.wait(60)
        return {"output": [item["body"] for item in request.get("inputs", [])]}

    run = cluster.submit(
        TOWN | {"max_skew": 1, "group": "game"}, agents=AGENTS, step=step, run_id="played"
    )
    assert [listed.id for listed in cluster.list_runs(group="game")] == ["played"]
    assert cluster.list_runs(group="other") == []
    for _ in range(2):
        assert run.send_input("ada", -(2**70), step=2, request_id=5) == 2
    assert run.send_input(None, {"say": "--é"}, step=3) == 3
    unnamed_step = run.send_input("bo")
    with pytest.raises(outstep.InputError, match="4096"):
        run.send_input("ada", "x" * 5000)
    with pytest.raises(outstep.OutstepError, match="nobody"):
        run.send_input("nobody", 1)
    gate.set()
    cluster.wait([run])
    frame = cluster.read_frame([run], steps="1:").set_index(["id", "step"])["output"]
    assert {key: bodies for key, bodies in frame.items() if bodies} == {
        ("ada", 2): [-(2**70)],
        ("ada", 3): [{"say": "--é"}],
        ("bo", unnamed_step): [None],
        ("bo", 3): [{"say": "--é"}],
    }


def test_errors_name_their_cause(cluster):
    with pytest.raises(outstep.InputError, match=r"^agents:2: .*x"):
        cluster.submit(TOWN, agents=[AGENTS[0], AGENTS[1] | {"x": 9}], step=move_east)
    with pytest.raises(outstep.InputError, match="unknown key"):
        cluster.submit(TOWN | {"raduis": 1}, agents=AGENTS, step=move_east)
    run = cluster.submit(TOWN, agents=AGENTS, step=lambda request: request["mood"])
    with pytest.raises(outstep.OutstepError, match=r"is paused: .*KeyError\('mood'\)"):
        cluster.wait(run)
    run.delete()
    with pytest.raises(outstep.OutstepError, match=run.id):
        next(run.stream_steps())


def test_a_new_session_continues_a_run_only_with_the_same_function(tmp_path, capsys):
    def submit(cluster, steps, step):
        return cluster.submit(TOWN | {"steps": steps}, agents=AGENTS, step=step, run_id="town")

    with outstep.start_local(tmp_path) as first:
        first.wait(submit(first, 1, move_east))
        with pytest.raises(outstep.OutstepError, match="in use"):
            outstep.start_local(tmp_path)
    assert len(first.read_frame("town")) == 4
    with outstep.start_local(tmp_path) as second:
        with pytest.raises(outstep.InputError, match="has steps of other code"):
            submit(second, 1, lambda request: {})
        second.wait(submit(second, 3, move_east))
        assert second.get_run("town").get_status()["usage"]["calls"] == 6
    assert capsys.readouterr().err == "town: The setting steps changed from 1 to 3.\n"


def test_a_cache_that_earlier_runs_fill_does_not_change_the_version(cluster):
    cache: dict[int, int] = {}

    def step(request):
        return {"output": cache.setdefault(request["step"], 1)}

    versions = []
    for _ in range(2):
        cluster.wait(run := cluster.submit(TOWN, agents=AGENTS, step=step))
        versions += run.get_status()["service_versions"]
    assert len(versions) == 2 and versions[0] == versions[1]


def test_reassigning_a_variable_of_a_running_step_pauses_the_run(cluster):
    gate, tax = threading.Event(), 1

    def step(request):
        assert request["step"] < 2 or gate.wait(60)
        return {"output": tax}

    run = cluster.submit(TOWN, agents=AGENTS, step=step)
    next(run.stream_steps(first_step=1))
    tax = 2
    gate.set()
    with pytest.raises(outstep.OutstepError, match="paused"):
        cluster.wait(run)
    assert set(cluster.read_frame(run, steps="1:", partial=True)["output"]) == {1}


def test_the_cluster_ends_with_its_python_process(tmp_path):
    source = "import os, outstep, sys; cluster = outstep.start_local(sys.argv[1]); os._exit(0)"
    environment = os.environ | {"PYTHONPATH": str(Path(outstep.__file__).parents[1])}
    subprocess.run([sys.executable, "-c", source, tmp_path], env=environment, check=True)
    deadline = time.monotonic() + 60
    while True:
        try:
            return outstep.start_local(tmp_path).close()
        except outstep.OutstepError:
            assert time.monotonic() < deadline


def test_wolf_sheep_example_equals_its_loop(cluster, monkeypatch):
    monkeypatch.syspath_prepend(Path(__file__).parents[3] / "examples/python")
    example = importlib.import_module("wolf_sheep")
    for name, value in {"TIME_SCALE": 0, "SIZE": 12, "TICK_COUNT": 10}.items():
        monkeypatch.setattr(example, name, value)

    def sort_history(history):
        return [sorted(animals, key=lambda animal: animal["name"]) for animals in history]

    expected = sort_history(asyncio.run(example.run_loop()))
    assert any("." in animal["name"] for animal in expected[-1])
    assert sort_history(example.run_on_outstep(cluster)) == expected

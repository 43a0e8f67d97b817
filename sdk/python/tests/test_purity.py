import asyncio
import datetime
import os
import random
import time
from pathlib import Path
from time import gmtime
from unittest import mock

import city
import daily
import feed
import porting
import pytest
import time_machine
import village
from outstep_service import Neighbor, Request, Response, StepFunction, create_random
from outstep_service.testing import ImpureStepError, assert_step_is_pure, create_request

REQUESTS = [create_request(name, step=step) for name in ("ada", "bo") for step in (1, 2)]

state: dict[object, object] = {}
seeded_random = random.Random(1)


async def step_with_shared_variable(request: Request) -> Response:
    state["current"] = request["agent"]["id"]
    await asyncio.sleep(0)
    return {"output": state["current"]}


def step_with_set_order(request: Request) -> Response:
    return {"output": list({"market", "harbor", "library", "park", "bakery"})}


def step_with_pure_cache(request: Request) -> Response:
    key = request["agent"]["id"], request["step"]
    usage = {"tokens": 0.0 if key in state else 10.0}
    request["neighbors"].append(request["agent"])  # each call has its own copy
    output = [state.setdefault(key, create_random(request).random()), len(request["neighbors"])]
    return {"output": output, "usage": usage}


IMPURE_STEPS: dict[str, StepFunction] = {
    "global generator": lambda request: {"output": random.random()},
    "seeded global generator": lambda request: {"output": seeded_random.random()},
    "cache by agent": lambda request: {
        "output": state.setdefault(request["agent"]["id"], request["step"])
    },
    "shared variable": step_with_shared_variable,
    "date": lambda request: {"output": str(datetime.date.today())},
    "hour": lambda request: {"output": datetime.datetime.now().hour},
    "day number": lambda request: {"output": time.time() // 86_400},
    "UTC hour": lambda request: {"output": datetime.datetime.now(datetime.timezone.utc).hour},
    "year": lambda request: {"output": datetime.datetime.now().year},
    "month name": lambda request: {"output": time.strftime("%B")},
    "imported function": lambda request: {"output": gmtime().tm_hour},
    "process id": lambda request: {"output": os.getpid()},
}


@pytest.mark.parametrize("name", IMPURE_STEPS)
def test_dependency_is_detected(name: str) -> None:
    with pytest.raises(ImpureStepError, match=r"step \d of agent 'ada' depends on more"):
        assert_step_is_pure(IMPURE_STEPS[name], REQUESTS)
    assert state == {}


def test_state_in_a_file_is_detected(tmp_path: Path) -> None:
    def step(request: Request) -> Response:
        (tmp_path / request["agent"]["id"]).touch()
        return {"output": sorted(os.listdir(tmp_path))}

    with pytest.raises(ImpureStepError, match=r'\["ada","bo"\]'):
        assert_step_is_pure(step, REQUESTS)


def test_set_order_is_detected() -> None:
    with pytest.raises(ImpureStepError, match="PYTHONHASHSEED"):
        assert_step_is_pure(step_with_set_order, REQUESTS, vary_hash_seed=True)


def test_cache_of_pure_results_is_accepted() -> None:
    assert_step_is_pure(step_with_pure_cache, REQUESTS, vary_hash_seed=True)


def test_failing_step_or_empty_input_does_not_pass() -> None:
    with pytest.raises(AssertionError, match="ZeroDivisionError"):
        assert_step_is_pure(lambda request: {"x": 1 // request["seed"]}, REQUESTS)
    with pytest.raises(AssertionError, match="process exited"):
        assert_step_is_pure(lambda request: os._exit(1), REQUESTS)
    with pytest.raises(ValueError, match="empty"):
        assert_step_is_pure(step_with_pure_cache, [])


@pytest.mark.parametrize(
    ("step", "private"),
    [
        (village.step, None),
        (porting.step, {"recent": [], "archive": None}),
        (daily.step, {"home": [0, 0], "attends_festival": True, "memory_bytes": 0, "memory": []}),
    ],
)
def test_example_is_pure(step: StepFunction, private: object) -> None:
    neighbor = Neighbor(id="bo", x=1, y=1, public={"rumor": "Rain", "says": "Hello", "step": 139})
    requests = [
        create_request(
            "ada", step=number, public={"rumor": None}, private=private, neighbors=[neighbor]
        )
        for number in (1, 140, 250)
    ]
    assert_step_is_pure(step, requests, vary_hash_seed=True)


def test_city_is_pure() -> None:
    news: Neighbor = {"id": city.NEWS_ID, "x": 0, "y": 0, "public": "rain"}
    requests = [create_request(city.NEWS_ID, totals={})] + [
        create_request(
            agent["id"],
            step=50,
            x=agent["x"],
            y=agent["y"],
            private=agent["private"],
            follows=[city.NEWS_ID],
            neighbors=[news],
            params={"lookahead": 4},
            inbox=[{"from": city.NEWS_ID, "step": 1, "body": "Welcome"}],
            totals={"buyers": 300},
        )
        for agent in city.create_agents()[:-1:40]
    ]
    assert_step_is_pure(city.step, requests)


def test_create_request_normalizes_attributes_and_totals() -> None:
    request = create_request(
        "ada", room="", follows=["cy", "bo", "cy"], counters={"a": 0}, totals={"b": 1, "a": 0}
    )
    assert list(request["agent"].items())[5:] == [("follows", ["bo", "cy"])]
    assert (request["inbox"], request["totals"]) == ([], {"b": 1})
    assert "inbox" not in create_request("ada")


@pytest.mark.parametrize("offset_hours", [-4, 0, 9])
@pytest.mark.parametrize("time_format", ["%H", "%M"])
def test_time_of_day_is_detected_in_every_zone(offset_hours: int, time_format: str) -> None:
    try:
        with mock.patch.dict(os.environ, TZ=f"TEST{-offset_hours}"), time_machine.travel(1.8e9):
            time.tzset()
            with pytest.raises(ImpureStepError):
                assert_step_is_pure(lambda _: {"output": time.strftime(time_format)}, REQUESTS[:1])
    finally:
        time.tzset()


def test_feed_is_pure_and_a_user_reads_each_post_once() -> None:
    posts = [{"step": number, "text": "Rain"} for number in (3, 4, 8)]
    neighbors = [Neighbor(id="bo", x=1, y=1, public=posts)]
    requests = [
        create_request(
            "ada", step=number, public=[], private={"last_visit": 4}, neighbors=neighbors
        )
        for number in (1, 9)
    ]
    assert_step_is_pure(feed.step, requests)
    assert asyncio.run(feed.step(requests[1]))["output"] == 2  # its visit saw only step 3

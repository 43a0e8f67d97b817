"""The town of daily.py with walls, buses, messages, news, a market, and arrivals and departures."""

import bisect
import itertools
from pathlib import Path
from random import Random
from typing import Any

import daily
from outstep_service import Message, Request, Response, serve_steps

NEWS_ID, NEWS_INTERVAL_STEPS = "news", 48
COMMUTER_SHARE, BUS_SPEED = 0.03, 50 * daily.MAX_SPEED
MESSAGE_SHARE = 0.05
BUILDING_SIZE = 2000
MAX_IDLE_STEPS = 100_000

# By agent number: residents, then newcomers, then leavers. The news agent replaces the last one.
NEWCOMER_COUNT = LEAVER_COUNT = 25
RESIDENT_COUNT = daily.AGENT_COUNT - NEWCOMER_COUNT - LEAVER_COUNT - 1
NEWCOMERS = range(RESIDENT_COUNT, RESIDENT_COUNT + NEWCOMER_COUNT)
INVITATIONS_PER_EDITION = 5
ZIPF_CUMULATIVE_WEIGHTS = list(itertools.accumulate(1 / (1 + n) for n in range(RESIDENT_COUNT)))


def draw_recipient(random: Random) -> str:
    weight = random.random() * ZIPF_CUMULATIVE_WEIGHTS[-1]
    return daily.format_agent_id(bisect.bisect(ZIPF_CUMULATIVE_WEIGHTS, weight))


async def publish_news(request: Request, random: Random) -> Response:
    """Publish a headline, and invite the next newcomers."""
    await daily.wait_for_model(request, random)
    first_index = request["step"] // NEWS_INTERVAL_STEPS * INVITATIONS_PER_EDITION
    invited = NEWCOMERS[first_index : first_index + INVITATIONS_PER_EDITION]
    return {
        "public": daily.compose_text(random, 64),
        "send": [Message(to=daily.format_agent_id(number), body="Welcome") for number in invited],
        "idle": {"steps": NEWS_INTERVAL_STEPS - 1, "wake": "never"},
    }


def is_absent(request: Request) -> bool:
    private = request["agent"]["private"]
    has_arrived = not private["is_newcomer"] or private["memory"] or request["inbox"]
    return not has_arrived or bool(request["step"] >= private["departure_step"])


def take_bus(request: Request, response: Response, destination: daily.Position) -> None:
    """Keep the moves that must be on foot, and replace the others."""
    idle = response["idle"]
    walk = list(idle["path"][: max(0, request["params"]["lookahead"] - 2)])
    x, y = walk[-1] if walk else (response["x"], response["y"])
    ride = daily.plan_path((x, y), destination, idle["steps"] - len(walk), BUS_SPEED)
    idle["path"] = [*walk, *ride]


def choose_room(position: daily.Position, home: daily.Position) -> str | None:
    """Return the building at a destination. The plaza is outdoors."""
    if daily.is_on_plaza(position) and position != home:
        return None
    kind, size = ("house", BUILDING_SIZE) if position == home else ("venue", daily.VENUE_CELL_SIZE)
    return f"{kind}-{position[0] // size}-{position[1] // size}"


async def step(request: Request) -> Response:
    agent, private = request["agent"], request["agent"]["private"]
    random = daily.derive_random(request["seed"], request["step"], agent["id"], "city")
    if agent["id"] == NEWS_ID:
        return await publish_news(request, random)
    if is_absent(request):
        return {
            "room": agent["id"],
            "counters": None,
            "idle": {"steps": MAX_IDLE_STEPS, "wake": "message"},
        }

    headline = next(other["public"] for other in request["neighbors"] if other["id"] == NEWS_ID)
    nearby = [other for other in request["neighbors"] if other["id"] != NEWS_ID]
    response = await daily.step({**request, "neighbors": nearby})
    response["output"] = [response["output"], headline, [item["body"] for item in request["inbox"]]]

    activity = daily.get_activity(request, (agent["x"], agent["y"]))
    response["room"] = None
    if (response["x"], response["y"]) == activity.destination:
        response["room"] = choose_room(activity.destination, tuple(private["home"]))
    elif private["is_commuter"] and not activity.is_attentive and "idle" in response:
        take_bus(request, response, activity.destination)

    buyer_share = request["totals"].get("buyers", 0) / daily.AGENT_COUNT
    response["counters"] = {"buyers": int(random.random() < 0.6 - buyer_share)}
    if random.random() < MESSAGE_SHARE:
        response["send"] = [{"to": draw_recipient(random), "body": daily.compose_text(random, 48)}]
    return response


def create_agents() -> list[dict[str, Any]]:
    random, agents = Random(1), daily.create_agents()[:-1]
    for number, agent in enumerate(agents):
        is_leaver = number >= NEWCOMERS.stop
        agent["follows"] = [NEWS_ID]
        agent["room"] = agent["id"] if number in NEWCOMERS else None
        agent["private"] |= {
            "is_commuter": random.random() < COMMUTER_SHARE,
            "is_newcomer": number in NEWCOMERS,
            "departure_step": random.randrange(daily.STEPS_PER_DAY) if is_leaver else 10**9,
        }
    agents.append({"id": NEWS_ID, "x": 0, "y": 0, "room": NEWS_ID})
    return agents


if __name__ == "__main__":
    daily.write_agents(Path(__file__).with_name("city-agents.jsonl"), create_agents())
    serve_steps(step, process_count=4)

"""A town with nights, walks, conversations and growing memory, like the stub's `daily` town.

Each call declares the rest of the agent's activity idle, so about one step in nine is a call.
"""

import asyncio
import json
import math
import os
from pathlib import Path
from random import Random
from typing import Any, NamedTuple

from outstep_service import Request, Response, create_random, serve_steps

# A call takes about TIME_SCALE seconds. It changes no response.
TIME_SCALE = float(os.environ.get("TIME_SCALE", "0.02"))

AGENT_COUNT = 2000
WORLD_SIZE, MAX_SPEED = 63_246, 200  # as in daily.yaml
STEPS_PER_HOUR = 12
STEPS_PER_DAY = 24 * STEPS_PER_HOUR
LAST_WAKE_STEP = 3 * STEPS_PER_HOUR
VENUE_CELL_SIZE, VENUE_RADIUS = WORLD_SIZE // 10, 2000
ATTENDEE_COUNT, PLAZA_RADIUS = 300, 1265
PLAZA_CENTER = (WORLD_SIZE // 2, WORLD_SIZE // 2)
FESTIVAL_FIRST_STEP, FESTIVAL_STEP_COUNT, FESTIVAL_PERIOD = 132, 72, 3 * STEPS_PER_DAY
ARRIVAL_MARGIN_STEPS = 5
MEMORY_BYTES_PER_STEP = 40  # 200 KB at step 5,000
ENTRY_OVERHEAD_BYTES = 39

# The hour since getting up at which an activity ends, its location, and whether the agent listens.
TIMETABLE = [
    (1, "home", True),
    (6, "work", False),
    (9, "work", True),
    (10, "leisure", False),
    (14, "leisure", True),
    (16, "home", False),
    (24, "home", False),
]
VOCABULARY = """the a and to of in at with for about I we she he they was had will not but after
    market bakery café library harbor garden neighbor teacher cousin mayor bread letter umbrella
    walked talked waited borrowed promised forgot noticed laughed early quiet crowded tired curious
    morning yesterday tonight election festival rumor weather rent again almost perhaps together"""
WORDS = VOCABULARY.split()

Position = tuple[int, int]


class Activity(NamedTuple):
    """A walk to `destination` and a stay there, until just before `end_step`."""

    destination: Position
    end_step: int
    is_attentive: bool


# The map and the timetable are functions of the seed, so the service holds no state.


def derive_random(*labels: object) -> Random:
    return Random("/".join(map(str, labels)))


def draw_position_near(random: Random, center: Position, radius: int) -> Position:
    while True:
        dx, dy = random.randint(-radius, radius), random.randint(-radius, radius)
        if dx * dx + dy * dy <= radius * radius:
            return clamp_coordinate(center[0] + dx), clamp_coordinate(center[1] + dy)


def clamp_coordinate(coordinate: int) -> int:
    return max(0, min(WORLD_SIZE - 1, coordinate))


def is_on_plaza(position: Position) -> bool:
    return math.dist(position, PLAZA_CENTER) <= PLAZA_RADIUS


def choose_venue(seed: int, random: Random, home: Position) -> Position:
    """Return a position in the most popular of three venues near `home`. Each cell has one."""
    venues = []
    for _ in range(3):
        position = draw_position_near(random, home, 2 * STEPS_PER_HOUR * MAX_SPEED)
        corner = [axis - axis % VENUE_CELL_SIZE for axis in position]
        venue_random = derive_random(seed, "venue", *corner)
        x, y = (clamp_coordinate(axis + venue_random.randrange(VENUE_CELL_SIZE)) for axis in corner)
        venues.append((venue_random.random(), (x, y)))
    return draw_position_near(random, max(venues)[1], VENUE_RADIUS)


def get_timetable_activity(request: Request) -> Activity:
    seed, agent = request["seed"], request["agent"]
    wake_step = derive_random(seed, agent["id"], "wake").randrange(LAST_WAKE_STEP)
    day, phase = divmod(request["step"] - wake_step, STEPS_PER_DAY)
    end_hour, location, is_attentive = next(
        row for row in TIMETABLE if phase < row[0] * STEPS_PER_HOUR
    )
    destination = tuple(agent["private"]["home"])
    if location != "home":
        random = derive_random(seed, agent["id"], location, day if location == "leisure" else 0)
        destination = choose_venue(seed, random, destination)
    return Activity(destination, request["step"] - phase + end_hour * STEPS_PER_HOUR, is_attentive)


def get_activity(request: Request, position: Position) -> Activity:
    """Return the current activity. For its attendees, the festival overrides the timetable."""
    agent, current_step = request["agent"], request["step"]
    planned = get_timetable_activity(request)
    if not agent["private"]["attends_festival"]:
        return planned
    random = derive_random(request["seed"], agent["id"], "plaza")
    plaza = draw_position_near(random, PLAZA_CENTER, PLAZA_RADIUS)
    last_step = FESTIVAL_FIRST_STEP + FESTIVAL_STEP_COUNT - 1
    end_step = current_step + (last_step - current_step) % FESTIVAL_PERIOD + 1
    first_step = end_step - FESTIVAL_STEP_COUNT
    if current_step >= first_step:
        return Activity(plaza, end_step, True)
    distance = max(math.dist(position, plaza), math.dist(planned.destination, plaza))
    departure_step = first_step - ARRIVAL_MARGIN_STEPS - int(distance) // MAX_SPEED
    if current_step >= departure_step:
        return Activity(plaza, first_step, False)
    return planned._replace(end_step=min(planned.end_step, departure_step))


def plan_path(
    position: Position, destination: Position, max_move_count: int, speed: int = MAX_SPEED
) -> list[Position]:
    path: list[Position] = []
    while position != destination and len(path) < max_move_count:
        dx, dy = destination[0] - position[0], destination[1] - position[1]
        scale = min(1.0, speed / math.hypot(dx, dy))
        position = (position[0] + int(dx * scale), position[1] + int(dy * scale))
        path.append(position)
    return path


# The stand-in for a language model.


def draw_latency(request: Request, random: Random) -> float:
    """Return 0.3 to 8 seconds. A slow agent stays slow for four hours."""
    labels, period = (request["seed"], request["agent"]["id"], "slowness"), 4 * STEPS_PER_HOUR
    period_index = (request["step"] + derive_random(*labels).randrange(period)) // period
    slowness = derive_random(*labels, period_index).gauss(0, 1)
    return min(8, 0.3 + math.exp(-0.95 + 1.1 * (slowness + random.gauss(0, 1)) / math.sqrt(2)))


async def wait_for_model(request: Request, random: Random) -> None:
    await asyncio.sleep(TIME_SCALE * draw_latency(request, random))


def compose_text(random: Random, length: int) -> str:
    return " ".join(random.choices(WORDS, k=length // 4))[:length]


def choose_speech(request: Request, random: Random, heard: str | None) -> str | None:
    if not request["neighbors"]:
        return None
    probability = min(0.8, 1.2 / len(request["neighbors"])) if heard else 0.05
    return compose_text(random, 32) if random.random() < probability else None


def extend_memory(request: Request, random: Random, kind: str, text: str) -> dict[str, Any]:
    """Return `private` with an entry about this step, and thoughts for the idle steps before it."""
    private, entries = request["agent"]["private"], []
    byte_count = private["memory_bytes"]
    while True:
        entries.append({"step": request["step"], "kind": kind, "text": text})
        byte_count += ENTRY_OVERHEAD_BYTES + len(text)
        if byte_count >= MEMORY_BYTES_PER_STEP * request["step"]:
            return {**private, "memory_bytes": byte_count, "memory": private["memory"] + entries}
        kind, text = "thought", compose_text(random, random.randrange(80, 240))


async def step(request: Request) -> Response:
    agent, current_step, random = request["agent"], request["step"], create_random(request)
    await wait_for_model(request, random)  # await your model here

    position = (agent["x"], agent["y"])
    destination, end_step, is_attentive = get_activity(request, position)
    utterances = (other["public"] for other in request["neighbors"] if other["public"])
    heard = next((item["says"] for item in utterances if item["step"] == current_step - 1), None)
    speech = None
    if is_attentive:
        speech = choose_speech(request, random, heard)
        end_step = min(end_step, current_step + 1 + random.randrange(6 * STEPS_PER_HOUR))

    path = [position] if speech or position == destination else []
    path += plan_path(position, destination, end_step - current_step - len(path))
    kind = "said" if speech else "heard" if heard else "saw"
    response: Response = {
        "x": path[0][0],
        "y": path[0][1],
        "private": extend_memory(
            request, random, kind, speech or heard or compose_text(random, 32)
        ),
        "output": f"{kind}, among {len(request['neighbors'])}",
    }
    if speech:
        response["public"] = {"says": speech, "step": current_step}
    if end_step > current_step + 1:
        response["idle"] = {
            "steps": end_step - current_step - 1,
            "path": path[1:],
            "wake": "change" if is_attentive else "never",
        }
    return response


def format_agent_id(number: int) -> str:
    return f"agent-{number:04}"


def create_agents() -> list[dict[str, Any]]:
    """Return agents that are at home. Attendees live within reach of the first festival."""
    random, agents = Random(0), []
    reach = (FESTIVAL_FIRST_STEP - LAST_WAKE_STEP - ARRIVAL_MARGIN_STEPS) * MAX_SPEED
    for number in range(AGENT_COUNT):
        is_attendee = number * ATTENDEE_COUNT % AGENT_COUNT < ATTENDEE_COUNT
        x, y = random.randrange(WORLD_SIZE), random.randrange(WORLD_SIZE)
        if is_attendee:
            x, y = draw_position_near(random, PLAZA_CENTER, reach)
        private = {"home": [x, y], "attends_festival": is_attendee, "memory_bytes": 0, "memory": []}
        agents.append({"id": format_agent_id(number), "x": x, "y": y, "private": private})
    return agents


def write_agents(path: Path, agents: list[dict[str, Any]]) -> None:
    """Write the agents file, unless it exists."""
    if not path.exists():
        path.write_text("".join(json.dumps(agent) + "\n" for agent in agents))


if __name__ == "__main__":
    write_agents(Path(__file__).with_name("daily-agents.jsonl"), create_agents())
    serve_steps(step, process_count=4)

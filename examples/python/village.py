"""Villagers walk between venues and pass on a rumor. Replace `step` with your own logic."""

import time

from outstep_service import Request, Response, create_random, serve_steps

VENUES = {"bakery": (20, 15), "harbor": (110, 20), "library": (30, 70), "park": (85, 60)}


def move_toward(coordinate: int, target: int) -> int:
    """Return the coordinate after one step; max_speed is 1 in village.yaml."""
    return coordinate + max(-1, min(1, target - coordinate))


def parse_goal(body: object) -> list[int] | None:
    """Return the position of an input {"goal": [x, y]}. A step that raises would pause the run."""
    match body:
        case {"goal": [int(x), int(y)]} if 0 <= x < 130 and 0 <= y < 90:  # as in village.yaml
            return [x, y]
    return None


def step(request: Request) -> Response:
    """Compute one agent's next state. The result must depend only on `request`.

    Keep no mutable state in this process, and do not read the run's snapshots or records.
    """
    agent, random = request["agent"], create_random(request)
    time.sleep(random.expovariate(1 / 0.03))  # call your language model here

    plan, output = agent["private"], None
    if plan is None or ([agent["x"], agent["y"]] == plan["target"] and random.random() < 0.1):
        venue = random.choice(list(VENUES))
        plan = {"venue": venue, "target": [axis + random.randint(-9, 9) for axis in VENUES[venue]]}
        output = f"Sets off for the {venue}."

    for received in request.get("inputs", []):  # such as a click in examples/web/index.html
        if goal := parse_goal(received["body"]):
            plan, output = {"venue": None, "target": goal}, f"Is sent to {goal}."

    rumor = agent["public"]["rumor"]
    speaker = next((other for other in request["neighbors"] if other["public"]["rumor"]), None)
    if rumor is None and speaker is not None and random.random() < 0.2:
        rumor = speaker["public"]["rumor"]
        output = f"Hears from {speaker['id']}: {rumor}"

    return {
        "x": move_toward(agent["x"], plan["target"][0]),
        "y": move_toward(agent["y"], plan["target"][1]),
        "public": {"rumor": rumor},
        "private": plan,
        "output": output,
    }


if __name__ == "__main__":
    serve_steps(step)

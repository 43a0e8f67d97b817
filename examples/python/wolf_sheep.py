"""Wolves and sheep on a grid, with births and deaths, and one model call for each move.

`python wolf_sheep.py` runs the model on outstep, and `python wolf_sheep.py loop` in lockstep.
"""

import asyncio
import os
import sys
from collections import Counter
from random import Random
from typing import Any

import outstep
from outstep_service import Request

# A call takes about TIME_SCALE seconds. It changes no response.
TIME_SCALE = float(os.environ.get("TIME_SCALE", "0.1"))
SEED, SIZE, TICK_COUNT, REGROWTH_TICKS = 1, 30, 20, 30
INITIAL_COUNTS = {"sheep": 150, "wolf": 30}
MEAL_ENERGY = {"sheep": 4, "wolf": 20}
BIRTH_SHARES = {"sheep": 0.04, "wolf": 0.05}

Animal = dict[str, Any]
Grass = dict[tuple[int, int], int]  # the tick from which each cell has grass


def create_world() -> tuple[list[Animal], Grass]:
    random = Random(SEED)
    cells = [(x, y) for x in range(SIZE) for y in range(SIZE)]
    animals = [
        {"name": f"{kind}-{number}", "kind": kind, "energy": energy, "cell": list(cell)}
        for kind, count in INITIAL_COUNTS.items()
        for number, cell in enumerate(random.choices(cells, k=count))
        for energy in [random.randint(1, 2 * MEAL_ENERGY[kind])]
    ]
    return animals, {cell: random.randint(-REGROWTH_TICKS, REGROWTH_TICKS) for cell in cells}


async def choose_move(animal: Animal, tick: int, animals: list[Animal], grass: Grass) -> Animal:
    """Replace this with your model. It may read only the animal's cell and the four next to it."""
    random = Random(f"move {SEED} {animal['name']} {tick}")
    await asyncio.sleep(TIME_SCALE * min(8, 0.3 + random.lognormvariate(-0.95, 1.1)))
    x, y = animal["cell"]
    others = {tuple(other["cell"]) for other in animals if other["kind"] != animal["kind"]}

    def rate_cell(cell: tuple[int, int]) -> float:
        if animal["kind"] == "wolf":
            return (cell in others) + random.random()
        return (grass[cell] <= tick) - 2 * (cell in others) + random.random()

    adjacent = [(x + 1, y), (x, y + 1), (x - 1, y), (x, y - 1)]
    cell = max((cell for cell in adjacent if cell in grass), key=rate_cell)
    return animal | {"cell": list(cell), "energy": animal["energy"] - 1}


def resolve_tick(animals: list[Animal], grass: Grass, tick: int) -> list[Animal]:
    """Return the survivors and newborns, and update grass. Cells are independent."""
    ranked = sorted(animals, key=lambda animal: Random(f"{SEED} {animal['name']} {tick}").random())
    counts = Counter((tuple(animal["cell"]), animal["kind"]) for animal in animals)
    ranks: Counter[tuple[tuple[int, int], str]] = Counter()
    results = []
    for animal in ranked:
        cell, kind = tuple(animal["cell"]), animal["kind"]
        ranks[cell, kind] += 1
        is_matched = ranks[cell, kind] <= counts[cell, "wolf" if kind == "sheep" else "sheep"]
        has_eaten = is_matched if kind == "wolf" else grass[cell] <= tick
        if kind == "sheep" and has_eaten:
            grass[cell] = tick + REGROWTH_TICKS
        energy = animal["energy"] + has_eaten * MEAL_ENERGY[kind]
        if energy < 0 or (kind == "sheep" and is_matched):
            continue
        names = [animal["name"]]
        if Random(f"birth {SEED} {animal['name']} {tick}").random() < BIRTH_SHARES[kind]:
            names.append(f"{animal['name']}.{tick}")
        results += [animal | {"name": name, "energy": energy / len(names)} for name in names]
    return results


async def run_loop() -> list[list[Animal]]:
    """Return the animals after the moves of each tick."""
    (animals, grass), history = create_world(), []
    for tick in range(1, TICK_COUNT + 1):
        moved = await asyncio.gather(*(choose_move(one, tick, animals, grass) for one in animals))
        history.append(moved)
        animals = resolve_tick(moved, grass, tick)
    return history


async def step(request: Request) -> Any:
    """Resolve the previous tick in the five visible cells, as each neighbor does, and then move."""
    own, tick = request["agent"]["public"], request["step"]
    visible = [own, *(other["public"] for other in request["neighbors"] if other["public"])]
    grass = {tuple(item["cell"]): item["grown_tick"] for item in visible if "name" not in item}
    animals = [item for item in visible if "name" in item]
    animals = resolve_tick(animals, grass, tick - 1) if tick > 1 else animals
    if "name" not in own:
        grown_tick = grass[tuple(own["cell"])]
        return {"public": own | {"grown_tick": grown_tick}, "idle": {"steps": TICK_COUNT}}
    family = [one for one in animals if one["name"] in (own["name"], f"{own['name']}.{tick - 1}")]
    moved = await asyncio.gather(*(choose_move(one, tick, animals, grass) for one in family))
    states = [build_state(one) for one in moved]
    return states[0] | {"spawn": states[1:]} if states else {"public": None, "remove": True}


def build_state(item: dict[str, Any]) -> dict[str, Any]:
    return {"x": item["cell"][0], "y": item["cell"][1], "public": item}


def run_on_outstep(cluster: outstep.Cluster) -> list[list[Animal]]:
    animals, grass = create_world()
    items = animals + [{"cell": list(cell), "grown_tick": tick} for cell, tick in grass.items()]
    agents = [{"id": f"a{number}", **build_state(item)} for number, item in enumerate(items)]
    world = {"world": {"width": SIZE, "height": SIZE}, "radius": 1, "max_speed": 1}
    scenario = world | {"seed": SEED, "steps": TICK_COUNT, "max_agents": 100_000}
    run = cluster.submit(scenario, agents=agents, step=step, run_id="wolf-sheep")
    return [
        [record["public"] for record in records if "name" in (record["public"] or {})]
        for records in run.stream_steps(first_step=1, fields=["public"])
    ]


if __name__ == "__main__":
    if sys.argv[1:] == ["loop"]:
        history = asyncio.run(run_loop())
    else:
        with outstep.start_local(slots=1000) as cluster:
            history = run_on_outstep(cluster)
    for tick, animals in enumerate(history, 1):
        print(tick, sorted(Counter(animal["kind"] for animal in animals).items()))

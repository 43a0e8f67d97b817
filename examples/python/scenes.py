"""Taverns in which the guests talk, order and are judged by a host, all within one tick.

Each tavern is an agent, and one call plays its whole scene. Guests are data in its `public`, from
which an adjacent tavern takes those who walk to it. So a tavern waits only for the four next to it.
"""

import asyncio
import os
from pathlib import Path
from random import Random
from typing import Any

from daily import write_agents
from outstep_service import Request, Response, serve_steps

TIME_SCALE = float(os.environ.get("TIME_SCALE", "0.02"))
TOWN_SIZE = 6  # as in scenes.yaml
GUESTS_PER_TAVERN, MAX_TURN_COUNT = 3, 8

Guest = dict[str, Any]


async def ask_model(*prompt: object) -> Random:
    """Stand in for a language model. The reply is a generator that depends on `prompt`."""
    reply = Random(repr(prompt))
    await asyncio.sleep(TIME_SCALE * max(0.3, min(8, reply.lognormvariate(0, 0.8))))
    return reply


async def hold_conversation(request: Request, guests: list[Guest]) -> list[str]:
    turns: list[str] = []
    while len(guests) > 1 and len(turns) < MAX_TURN_COUNT:
        speaker = guests[len(turns) % len(guests)]
        reply = await ask_model(request["seed"], request["step"], speaker, turns)
        turns.append(f"{speaker['name']}: toast {reply.randrange(100)}")
        if reply.random() < 0.25:
            break
    return turns


async def step(request: Request) -> Response:
    taverns = [request["agent"], *request["neighbors"]]
    own_id, labels = request["agent"]["id"], (request["seed"], request["step"])
    guests = [guest for tavern in taverns for guest in tavern["public"] if guest["at"] == own_id]
    guests.sort(key=lambda guest: guest["name"])

    turns = await hold_conversation(request, guests)
    replies = await asyncio.gather(*(ask_model(labels, "order", guest, turns) for guest in guests))
    orders = [
        guest["name"] for guest, reply in zip(guests, replies, strict=True) if reply.random() < 0.5
    ]
    served = (await ask_model(labels, "host", orders)).choice(orders) if orders else None

    public = [
        {
            "name": guest["name"],
            "at": reply.choice(request["neighbors"])["id"] if reply.random() < 0.3 else own_id,
            "pies": guest["pies"] + (guest["name"] == served),
            "recent": (guest["recent"] + turns)[-3:],
        }
        for guest, reply in zip(guests, replies, strict=True)
    ]
    return {"public": public, "output": {"turns": turns, "served": served}}


def create_agents() -> list[dict[str, Any]]:
    taverns = []
    for number in range(TOWN_SIZE**2):
        id, (x, y) = f"tavern-{number:02}", divmod(number, TOWN_SIZE)
        names = [f"guest-{number:02}-{index}" for index in range(GUESTS_PER_TAVERN)]
        guests = [{"name": name, "at": id, "pies": 0, "recent": []} for name in names]
        taverns.append({"id": id, "x": x, "y": y, "public": guests})
    return taverns


if __name__ == "__main__":
    write_agents(Path(__file__).with_name("scenes-agents.jsonl"), create_agents())
    serve_steps(step)

"""An in-process asyncio lockstep loop with outstep's semantics, as the baseline of a benchmark.

It has every advantage that such a loop can have. It skips the same idle steps, passes states by
reference without JSON or HTTP, saves nothing, finds neighbors in a grid, and looks for the next
agent to call while the earlier calls run. Its step function must not modify a request.
"""

import asyncio
import collections
import json
from collections.abc import Awaitable, Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any, cast

from outstep_service import Agent, Idle, Message, Neighbor, ReceivedMessage, Request, Response

NO_IDLE_PERIOD: Idle = {"steps": 0}
OPTIONAL_KEYS = ("room", "follows", "counters")
STATE_KEYS = ("x", "y", "public", "private", *OPTIONAL_KEYS)

encode_json = json.JSONEncoder(ensure_ascii=False, separators=(",", ":")).encode


@dataclass
class Snapshot:
    """The records of one step. An index is an agent's rank in id order."""

    agents: list[Agent]
    outputs: dict[int, Any] = field(default_factory=dict)
    changed_public_indexes: set[int] = field(default_factory=set)
    sent: dict[int, Sequence[Message]] = field(default_factory=dict)
    totals: collections.Counter[str] = field(default_factory=collections.Counter)


def remove_zeros(amounts: Mapping[str, int]) -> dict[str, int]:
    return {name: amount for name, amount in sorted(amounts.items()) if amount}


def apply_changes(agent: Mapping[str, Any], changes: Mapping[str, Any]) -> Agent:
    """Return the state that a response, or a line of an agents file, leaves."""
    state = {**agent, **{key: changes[key] for key in STATE_KEYS if key in changes}}
    if changes.get("follows"):
        state["follows"] = sorted(set(changes["follows"]))
    if changes.get("counters"):
        state["counters"] = remove_zeros(changes["counters"])
    for key in OPTIONAL_KEYS:
        if not state.get(key, True):
            del state[key]
    return cast(Agent, state)


class Grid:
    def __init__(self, agents: list[Agent], radius: int) -> None:
        self._agents, self._radius = agents, radius
        self._cells = collections.defaultdict(list)
        for index, agent in enumerate(agents):
            x, y = agent["x"], agent["y"]
            self._cells[x // radius, y // radius, agent.get("room")].append((index, x, y))

    def find_neighbors(self, index: int) -> list[int]:
        x, y, radius = self._agents[index]["x"], self._agents[index]["y"], self._radius
        squared_radius, room = radius * radius, self._agents[index].get("room")
        return [
            other
            for column in range(x // radius - 1, x // radius + 2)
            for row in range(y // radius - 1, y // radius + 2)
            for other, other_x, other_y in self._cells.get((column, row, room), ())
            if (dx := other_x - x) * dx + (dy := other_y - y) * dy <= squared_radius
            and other != index
        ]


class LockstepLoop:
    def __init__(
        self,
        step: Callable[[Request], Awaitable[Response]],
        agents: list[dict[str, Any]],
        seed: int,
        radius: int,
        lookahead: int,
    ) -> None:
        self.agent_count, self.call_count = len(agents), 0
        self._step, self._seed, self._radius = step, seed, radius
        self._lookahead = lookahead
        initial = Snapshot([])
        for agent in sorted(agents, key=lambda agent: agent["id"]):
            defaults = {"id": agent["id"], "public": None, "private": None}
            initial.agents.append(apply_changes(defaults, agent))
            initial.totals.update(agent.get("counters"))
        self._history = [initial]
        self._indexes = {agent["id"]: index for index, agent in enumerate(initial.agents)}
        self._due_messages: dict[int, list[ReceivedMessage]] = {}
        self._idle_periods: dict[int, tuple[int, Idle]] = {}  # with the step that declared each
        self._previous_neighbors: dict[int, set[int]] = {}
        self._calls: asyncio.Queue[tuple[int, list[int]]] = asyncio.Queue()

    async def run_steps(self, step_count: int, slot_count: int) -> None:
        tasks = [asyncio.create_task(self._serve_slot()) for _ in range(slot_count)]
        tasks.append(asyncio.create_task(self._advance_world(step_count)))
        finished, unfinished = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        for task in unfinished:
            task.cancel()
        await asyncio.gather(*finished)  # raises a failed step's exception

    def export_records(self) -> Iterator[bytes]:
        """Yield the lines of `outstep export`."""
        encoded: dict[int, tuple[Any, str]] = {}  # each agent's latest private value
        for step, snapshot in enumerate(self._history):
            for index, agent in enumerate(snapshot.agents):
                if step == 0 or encoded[index][0] is not agent["private"]:
                    encoded[index] = agent["private"], encode_json(agent["private"])
                members = {key: agent.get(key) for key in OPTIONAL_KEYS}
                members["send"] = snapshot.sent.get(index)
                optional = "".join(
                    f',"{key}":{encode_json(value)}' for key, value in members.items() if value
                )
                yield (
                    f'{{"id":{encode_json(agent["id"])},"step":{step},'
                    f'"x":{agent["x"]},"y":{agent["y"]},"public":{encode_json(agent["public"])},'
                    f'"private":{encoded[index][1]},'
                    f'"output":{encode_json(snapshot.outputs.get(index))}{optional}}}\n'
                ).encode()

    async def _advance_world(self, step_count: int) -> None:
        for step in range(1, step_count + 1):
            agents = self._history[-1].agents
            grid = Grid(agents, self._radius)
            self._history.append(Snapshot(agents.copy(), totals=self._history[-1].totals.copy()))
            self._collect_due_messages(max(0, step - self._lookahead))
            for index in range(len(agents)):
                if (neighbors := self._apply_idle_step(index, step, grid)) is not None:
                    self._calls.put_nowait((index, sorted(neighbors)))
                    await asyncio.sleep(0)  # lets a free slot start the call
            await self._calls.join()

    def _collect_due_messages(self, sent_step: int) -> None:
        snapshot = self._history[sent_step]
        for index, messages in sorted(snapshot.sent.items()):
            sender = snapshot.agents[index]["id"]
            for message in messages:
                inbox = self._due_messages.setdefault(self._indexes[message["to"]], [])
                inbox.append({"from": sender, "step": sent_step, "body": message["body"]})

    def _apply_idle_step(self, index: int, step: int, grid: Grid) -> set[int] | None:
        """Apply an idle step and return None, or return the neighbors if the step is a call."""
        source_step, idle = self._idle_periods.get(index, (0, NO_IDLE_PERIOD))
        wake = idle.get("wake", "change")
        is_woken = wake != "never" and index in self._due_messages
        is_idle = step <= source_step + idle["steps"] and not is_woken
        if not is_idle or wake == "change":
            neighbors = set(grid.find_neighbors(index))
            for agent_id in self._history[-2].agents[index].get("follows", ()):
                neighbors.add(self._indexes[agent_id])
            is_idle = (
                is_idle
                and neighbors <= self._previous_neighbors[index]
                and neighbors.isdisjoint(self._history[-2].changed_public_indexes)
            )
            self._previous_neighbors[index] = neighbors
            if not is_idle:
                return neighbors
        if step - source_step <= len(path := idle.get("path", ())):
            x, y = path[step - source_step - 1]
            agents = self._history[-1].agents
            agents[index] = {**agents[index], "x": x, "y": y}
        return None

    async def _serve_slot(self) -> None:
        while True:
            await self._call_step(*await self._calls.get())
            self._calls.task_done()

    async def _call_step(self, index: int, neighbor_indexes: list[int]) -> None:
        step, (previous, current) = len(self._history) - 1, self._history[-2:]
        agent = previous.agents[index]
        neighbors: list[Neighbor] = [
            {"id": other["id"], "x": other["x"], "y": other["y"], "public": other["public"]}
            for other in map(previous.agents.__getitem__, neighbor_indexes)
        ]
        self.call_count += 1
        request = Request(
            run="benchmark", seed=self._seed, step=step, agent=agent, neighbors=neighbors
        )
        if self._lookahead:
            request["params"] = {"lookahead": self._lookahead}
            request["inbox"] = self._due_messages.pop(index, [])  # the town stays below the limit
            request["totals"] = remove_zeros(self._history[max(0, step - self._lookahead)].totals)
        response = await self._step(request)
        current.agents[index] = apply_changes(agent, response)
        if "counters" in response:
            current.totals.subtract(agent.get("counters"))
            current.totals.update(response["counters"])
        if "send" in response:
            current.sent[index] = response["send"]
        current.outputs[index] = response.get("output")
        if "public" in response and encode_json(response["public"]) != encode_json(agent["public"]):
            current.changed_public_indexes.add(index)
        self._idle_periods[index] = step, response.get("idle", NO_IDLE_PERIOD)

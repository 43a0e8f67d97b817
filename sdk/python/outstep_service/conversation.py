"""Conversations whose turns all happen in one call, and objects that several agents want.

A step for each turn is slow, because every turn waits for the slowest call nearby. Here one agent
invites another in step s. The other's call for s + 1 computes all turns and publishes them, and the
inviter reads them in s + 2. Both helpers keep their state in `public`, which must be a dictionary
or None, and which bystanders see.
"""

import hashlib
from typing import Any, NamedTuple

from ._protocol import Neighbor, Request, Response

__all__ = ["Conversation", "Invitation", "create_claim", "find_winner"]

_INVITATION_KEY, _TRANSCRIPT_KEY = "invitation", "transcript"


class Invitation(NamedTuple):
    sender: str
    body: Any


def _get_entry(agent: Neighbor, key: str) -> dict[str, Any]:
    """Return the dictionary under `key` in the agent's `public`, or an empty one."""
    entry = agent["public"].get(key) if isinstance(agent["public"], dict) else None
    return entry if isinstance(entry, dict) else {}


def _draw_rank(*labels: object) -> bytes:
    """Return a tie-breaker that every agent computes alike, and that favors no id."""
    return hashlib.sha256("\0".join(map(str, labels)).encode()).digest()


class Conversation:
    """One agent's part in conversations during one call. It is in at most one at a time.

    `invitation` is the one that the agent may accept now, with `publish`, or None.
    `transcript` is what the agent that it invited two steps ago has published, or None.
    While `is_waiting`, that agent is still deciding, and this one cannot invite or accept.
    Return `apply_to(response)` from every call, also while it waits.

    The follow that `apply_to` has added is removed from `request`, which then has the agent's own.
    """

    def __init__(self, request: Request) -> None:
        self._request, self._agent = request, request["agent"]
        self._sent = _get_entry(self._agent, _INVITATION_KEY)
        self._added: dict[str, Any] = {}
        self._is_following = self._sent.get("step", -2) >= request["step"] - 2
        follows = self._agent.get("follows") or []
        if self._is_following and self._sent["adds_follow"] and self._sent["to"] in follows:
            follows.remove(self._sent["to"])
        senders = {
            other["id"]: received["body"]
            for other in request["neighbors"]
            if (received := self._read_entry(other, _INVITATION_KEY))
        }
        self.is_waiting = self._sent.get("step") == request["step"] - 1
        if self.is_waiting and self._sent["to"] in senders and self._sent["to"] < self._agent["id"]:
            # Of two agents that have invited each other, the one with the higher id accepts.
            self.is_waiting, senders = False, {self._sent["to"]: senders[self._sent["to"]]}
        self.invitation: Invitation | None = None
        if senders and not self.is_waiting:
            sender = min(senders, key=lambda id: _draw_rank(request["seed"], request["step"], id))
            self.invitation = Invitation(sender, senders[sender])
        self.transcript: Any = None
        for other in request["neighbors"]:
            if published := self._read_entry(other, _TRANSCRIPT_KEY):
                self.transcript = published["body"]

    def _read_entry(self, other: Neighbor, key: str) -> dict[str, Any]:
        """Return what `other` has addressed to this agent in the previous step, if anything."""
        entry = _get_entry(other, key)
        is_new = entry.get("step") == self._request["step"] - 1
        return entry if is_new and entry.get("to") == self._agent["id"] else {}

    def _add_entry(self, key: str, recipient: str, body: Any) -> None:
        if self._added or self.is_waiting:
            raise ValueError(f"agent {self._agent['id']!r} is already in a conversation")
        self._added[key] = {"to": recipient, "step": self._request["step"], "body": body}

    def invite(self, agent_id: str, body: Any = None) -> None:
        """Invite a neighbor. `body` must hold all that its call needs to speak for this agent."""
        if all(other["id"] != agent_id for other in self._request["neighbors"]):
            raise ValueError(f"agent_id {agent_id!r} is no neighbor of {self._agent['id']!r}")
        self._add_entry(_INVITATION_KEY, agent_id, body)

    def publish(self, transcript: Any) -> None:
        """Accept `invitation`, and pass `transcript` to its sender."""
        if self.invitation is None:
            raise ValueError(f"agent {self._agent['id']!r} has no invitation to accept")
        if transcript is None:
            raise ValueError("transcript must not be None, which means a declined invitation")
        self._add_entry(_TRANSCRIPT_KEY, self.invitation.sender, transcript)

    def apply_to(self, response: Response) -> Response:
        """Return a copy of `response` with the conversation's state.

        Until the transcript is due, an inviter is not idle and follows the other agent. It then
        gets the transcript wherever either has moved, and whatever `max_neighbors` is.
        """
        result, entries = response.copy(), dict(self._added)
        follows = set(response.get("follows", self._agent.get("follows")) or ())
        if self.is_waiting:
            entries[_INVITATION_KEY] = self._sent
        # The next call must know whether the follow is the agent's own.
        is_outdated = self._sent.get("step") == self._request["step"] - 1 and (
            self._sent["adds_follow"] == (self._sent["to"] in follows)
        )
        if invitation := entries.get(_INVITATION_KEY):
            entries[_INVITATION_KEY] = invitation | {"adds_follow": invitation["to"] not in follows}
            follows.add(invitation["to"])
            result.pop("idle", None)
        if invitation or self._is_following:
            result["follows"] = sorted(follows)
        # Old entries stay until `public` changes anyway, since each change wakes the neighbors.
        if self._added or is_outdated or "public" in response:
            result["public"] = self._build_public(response, entries)
        return result

    def _build_public(self, response: Response, entries: dict[str, Any]) -> Any:
        public = response.get("public", self._agent["public"])
        if isinstance(public, dict):
            keys = (_INVITATION_KEY, _TRANSCRIPT_KEY)
            return {key: value for key, value in public.items() if key not in keys} | entries
        if public is not None and entries:
            raise TypeError(f"public must be a dictionary or None, got {type(public).__name__}")
        return entries or public


def create_claim(request: Request, name: str) -> dict[str, Any]:
    """Return the value of `public["claim"]` with which the agent queues for the object `name`."""
    return {"name": name, "step": request["step"]}


def find_winner(request: Request, name: str) -> str | None:
    """Return the id with the oldest claim to `name` among the agent and its neighbors, or None.

    It has the object until it removes its claim. All claimants find the same winner only if they
    all see each other, so they must stay within half of `radius` of the object, and `max_neighbors`
    must not hide any.
    """
    ranks = [
        (claim["step"], _draw_rank(request["seed"], name, claim["step"], agent["id"]), agent["id"])
        for agent in (request["agent"], *request["neighbors"])
        if (claim := _get_entry(agent, "claim")).get("name") == name
    ]
    return min(ranks)[-1] if ranks else None

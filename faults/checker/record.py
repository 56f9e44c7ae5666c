"""Reads and merges the hosts' records. faults/README.md lists the events."""

import gzip
import json
import math
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import Any

Json = dict[str, Any]

CLOCK_SKEW_S = 0.25
"""How far two hosts' clocks may differ."""


@dataclass(eq=False)
class Call:
    event: Json
    id: str
    node: str
    life: int
    verb: str
    sent: float
    answered: float = math.inf
    status: int = 0
    """0 if no answer came."""
    lines: tuple[str, ...] = ()
    error: str | None = None

    @property
    def ok(self) -> bool:
        return self.status == 200

    @cached_property
    def json(self) -> Json:
        return dict(json.loads(self.lines[0]))

    @property
    def code(self) -> str | None:
        return None if self.status in (0, 200) else self.json.get("code")

    @property
    def query(self) -> Json:
        return self.event.get("query") or {}

    @property
    def body(self) -> Any:  # noqa: ANN401
        return self.event["body"]

    @property
    def part(self) -> str:
        return str(self.query["part"])

    @property
    def final(self) -> bool:
        return bool(self.event.get("final"))

    def __str__(self) -> str:
        about = self.query.get("part") or self.event.get("key") or self.event.get("peer") or ""
        about = self.body["key"] if self.verb == "orders" else about
        return f"[{self.id}: {self.verb} {about} at {self.node}.{self.life}, {self.sent:.3f} to {self.answered:.3f}]"


def read_events(folders: Iterable[Path]) -> Iterator[Json]:
    for path in sorted(path for folder in folders for path in folder.rglob("record-*.jsonl*")):
        with gzip.open(path) if path.suffix == ".gz" else path.open("rb") as file:
            # Only a file's last line can lack its end, when the writer was killed.
            yield from (json.loads(line) for line in file if line.endswith(b"\n"))


class Record:
    def __init__(self, events: Iterable[Json]) -> None:
        self.events: dict[str, list[Json]] = defaultdict(list)
        calls: dict[str, Call] = {}
        lines: dict[str, str] = {}
        for event in events:
            if event["event"] == "lines":
                lines |= event["lines"]
            elif event["event"] == "call":
                calls[event["id"]] = Call(event, event["id"], event["node"], event["life"], event["verb"], event["t"])
            elif event["event"] == "answer":
                call = calls[event["id"]]
                call.answered, call.status, call.error = event["t"], event["status"], event.get("error")
                call.lines = tuple(filter(None, (lines[name] for name in event.get("lines", ()))))
            else:
                self.events[event["event"]].append(event)
        if not self.events["begin"]:
            raise ValueError("there is no record here")
        self.begin = self.events["begin"][0]
        if any(other["members"] != self.begin["members"] for other in self.events["begin"]):
            raise ValueError("these records are of different runs")
        self.members: dict[str, Json] = {member["name"]: member for member in self.begin["members"]}
        self.plants = [name for name, member in self.members.items() if member["role"] == "plant"]
        self.all_calls = sorted(calls.values(), key=lambda call: call.sent)
        self._by_verb: dict[str, list[Call]] = defaultdict(list)
        for call in self.all_calls:
            self._by_verb[call.verb].append(call)
        self.skew_s = CLOCK_SKEW_S if len(self.begin["shape"]["hosts"]) > 1 else 0.0
        self.rebirths: dict[str, dict[int, Json]] = {name: {} for name in self.members}
        """For each node, the wipe or restore that began each life but the first."""
        for event in self.events["life"]:
            self.rebirths[event["node"]][event["life"]] = event

    def calls(self, *verbs: str) -> Iterator[Call]:
        for verb in verbs:
            yield from self._by_verb[verb]

    def answered(self, *verbs: str) -> Iterator[Call]:
        return (call for call in self.calls(*verbs) if call.ok)

    def last(self, verb: str) -> dict[str, Call]:
        """Each node's answer when everything was read back."""
        return {call.node: call for call in self.answered(verb) if call.final}

    def holds_everything(self, node: str) -> bool:
        return self.members[node]["follows"] is None

    def life_at(self, node: str, time: float) -> int:
        return sum(event["t"] <= time for event in self.rebirths[node].values())

    def peer(self, sync: Call) -> str:
        """The node that served a sync. A plant may refer a tablet to another, which the answer then names."""
        named = sync.json.get("peer") if sync.ok else None
        return str(named if named in self.plants else sync.event["peer"])

    def peer_life(self, sync: Call) -> int | None:
        """None if the peer's disk changed during the sync."""
        peer = self.peer(sync)
        life = self.life_at(peer, sync.sent - self.skew_s)
        return life if life == self.life_at(peer, sync.answered + self.skew_s) else None

    def keeps(self, node: str, life: int, since: float, later_life: int) -> bool:
        """Whether what a life had on disk at `since` must still be there in a later one: only by way of backups."""
        backups = (self.rebirths[node][each]["backup_began"] for each in range(life + 1, later_life + 1))
        return all(began is not None and began > since for began in backups)

    def windows(self) -> list[tuple[Json, float, float]]:
        """Each fault that the runner did, from its beginning to its end."""
        healed = {event["id"]: event["t"] for event in self.events["healed"]}
        return [(fault, fault["t"], healed.get(fault["id"], math.inf)) for fault in self.events["fault"]]

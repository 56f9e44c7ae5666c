"""What a run leaves behind: each call and fault in `events.jsonl`, and the final history in `trails.jsonl`."""

import json
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from typing import Any

Json = dict[str, Any]
LOGGED = {"cut": "what is lost must come from peers", "serving": "INFO serving", "let-go": "let go of old history"}


@dataclass
class Record:
    events: dict[str, list[Json]]
    trails: dict[str, list[Json]]

    def of(self, kind: str) -> list[Json]:
        return self.events.get(kind, [])

    def answered(self, kind: str) -> list[Json]:
        return [event for event in self.of(kind) if event["code"] == 200]


def save(folder: Path, events: list[Json]) -> None:
    with open(folder / "events.jsonl", "w") as file:
        file.writelines(json.dumps(event) + "\n" for event in events)


def reopenings(log: Path) -> Iterator[Json]:
    """Each time that a plant started again by itself: from its stop until it was next ready, and whether it cut its log."""
    starts: list[Json] = []
    is_opening = False
    for line in log.read_text(errors="replace").splitlines():
        if "INFO stopping reopening=true" in line:
            stop, is_opening = datetime.fromisoformat(line.split()[0]).timestamp(), True
            starts.append({"is": "reopened", "node": log.stem, "t": stop, "cut": False})
        elif is_opening and "what is lost must come from peers" in line:
            starts[-1]["cut"] = True
        elif "INFO serving" in line:
            is_opening = False
        elif "INFO ready" in line:
            yield from (start | {"ready": datetime.fromisoformat(line.split()[0]).timestamp()} for start in starts)
            starts, is_opening = [], False


def logged(log: Path, kind: str) -> Iterator[Json]:
    for line in log.read_text(errors="replace").splitlines():
        if LOGGED[kind] in line:
            yield {"is": kind, "node": log.stem, "t": datetime.fromisoformat(line.split()[0]).timestamp()}


def load(folder: Path) -> Record:
    record = Record(defaultdict(list), defaultdict(list))
    for name, groups, key in (("events", record.events, "is"), ("trails", record.trails, "part")):
        with open(folder / f"{name}.jsonl") as file:
            for line in map(json.loads, file):
                groups[line[key]].append(line)
    record.events["reopened"] = [event for log in sorted(folder.glob("plant-*.log")) for event in reopenings(log)]
    for kind in LOGGED:
        record.events[kind] = [event for log in sorted(folder.glob("*.log")) for event in logged(log, kind)]
    return Record(dict(record.events), dict(record.trails))

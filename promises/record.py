"""What a run leaves behind: each call and fault in `events.jsonl`, and the final history in `trails.jsonl`."""

import gzip
import json
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from typing import Any

Json = dict[str, Any]
SKEW_S = 0.25  # How far two hosts' clocks may differ.
LOGGED = {
    "cut": "what is lost must come from peers",
    "serving": "INFO serving",
    "let-go": "let go of old history",
    "stopped": "INFO stopping",
    "leapt": "going on from the archive's latest era",
}


class Events(list[Json]):
    """On one machine, they are saved in the end."""

    def intend(self, call: Json) -> None:
        """Tells of a call that may write, before it is sent."""


@dataclass
class Record:
    events: dict[str, list[Json]]
    trails: dict[str, list[Json]]

    def of(self, kind: str) -> list[Json]:
        return self.events.get(kind, [])

    @property
    def theme(self) -> Json:
        return self.of("theme")[0]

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


def lines_of(file: Path) -> Iterator[Json]:
    """Only a file's last line can lack its end, when its writer lost power."""
    with gzip.open(file) if file.suffix == ".gz" else file.open("rb") as lines:
        yield from (json.loads(line) for line in lines if line.endswith(b"\n"))


def read_share(files: list[Path]) -> list[Json]:
    """One host's events, from the file of each of its starts. A call that a power loss cut off has got no answer."""
    events: list[Json] = []
    for own in (list(lines_of(file)) for file in files):
        last = max((it[field] for it in own for field in ("t", "t0", "t1") if field in it), default=0)
        ends = Counter(call_of(it) for it in own if "is_intent" not in it and "code" in it)
        begun = Counter[tuple[object, ...]]()
        for event in own:
            if "is_intent" in event:
                begun[call_of(event)] += 1
            if "is_intent" not in event or begun[call_of(event)] > ends[call_of(event)]:
                events.append(event | ({"t1": last + SKEW_S} if "is_intent" in event else {}))
    return events


def call_of(event: Json) -> tuple[object, ...]:
    return tuple(event.get(field) for field in ("is", "node", "key", "name", "asked" * (event["is"] == "sync")))


def merge_shares(folder: Path) -> list[Json]:
    """The records of all hosts. Each call is taken to have lasted longer by as much as two clocks may differ."""
    hosts = sorted({file.name.split("-")[1] for file in folder.glob("events-*.jsonl*")})
    events = [it for host in hosts for it in read_share(sorted(folder.glob(f"events-{host}-*.jsonl*")))]
    rests = [it for it in events if it["is"] == "rest"]
    for call in (it for it in events if "code" in it or it["is"] == "error"):  # An error is known by its call's time.
        call |= {"t0": call["t0"] - SKEW_S, "t1": call["t1"] + SKEW_S}
    losses = [it for it in events if "lost_life" in it]
    for sync in (it for it in events if it["is"] == "sync"):
        times = [it["t"] for it in losses if it["node"] == sync["peer"]]
        lives = {sum(time < sync[end] for time in times) for end in ("t0", "t1")}
        sync["peer_life"] = lives.pop() if len(lives) == 1 else None
    has_ended = len(rests) == len(next(it for it in events if it["is"] == "theme")["hosts"])
    rest = {"is": "rest", "held": has_ended and all(it["held"] for it in rests)}
    rest["statuses"] = [status for it in rests for status in it["statuses"]]
    return [rest, *sorted((it for it in events if it["is"] != "rest"), key=lambda it: it.get("t1") or it.get("t") or 0)]


def load(folder: Path) -> Record:
    record = Record(defaultdict(list), defaultdict(list))
    is_shared = not (folder / "events.jsonl").exists()
    for event in merge_shares(folder) if is_shared else lines_of(folder / "events.jsonl"):
        record.events[event["is"]].append(event)
    for line in lines_of(min(folder.glob("trails*.jsonl*"))):
        record.trails[line["part"]].append(line)
    record.events["reopened"] = [event for log in sorted(folder.glob("plant-*.log")) for event in reopenings(log)]
    for kind in LOGGED:
        record.events[kind] = [event for log in sorted(folder.glob("*.log")) for event in logged(log, kind)]
    return Record(dict(record.events), dict(record.trails))

"""A toy fleet that writes records. A test tells it a story, and may make one answer in it wrong."""

import base64
import hashlib
import json
from collections import Counter
from collections.abc import Callable
from datetime import UTC, datetime

from checker.record import Json, Record

PLANTS = ["p0", "p1", "p2"]
PARTS = ["A", "B"]
ACCEPTED: Json = {"verdict": "accepted", "reason": None}


def digest(text: str) -> str:
    return hashlib.sha256(text.encode()).hexdigest()


def encode_basis(entries: list[Json]) -> bytes:
    parents = {id for entry in entries for id in entry["parents"]}
    heads = [entry for entry in entries if entry["id"] not in parents]
    positions = (bytes([0x82, head["height"], 0x58, 32]) + bytes.fromhex(head["id"]) for head in heads)
    return bytes([0x80 + len(heads)]) + b"".join(positions)


def basis_text(entries: list[Json]) -> str:
    return base64.urlsafe_b64encode(encode_basis(entries)).decode().rstrip("=")


def reading_of(entries: list[Json]) -> Json:
    flags = [{"id": entry["id"]} for entry in entries if entry["kind"] == "flag"]
    holds = sorted(step["id"] for entry in entries for step in entry.get("steps", ()) if step["kind"] == "hold")
    counts = sum(entry["kind"] == "count" for entry in entries)
    return {
        "basis": basis_text(entries),
        "history_hash": hashlib.sha256(b"tl1h" + encode_basis(entries)).hexdigest(),
        "entries": len(entries),
        "counters": {"n": str(counts)} if counts else {},
        "open_findings": flags,
        "status": "nonconforming" if flags else "held" if holds else "in-work",
        "tags": [],
        "holds": [{"id": id} for id in holds],
        "installed_in": [],
        "measurements": {},
        "pieces": [
            {"run": run} for entry in entries for step in entry.get("steps", ()) for run in step.get("runs", ())
        ],
    }


class Story:
    def __init__(self) -> None:
        self.events: list[Json] = []
        self.deferred: list[Json] = []
        self.plants = list(PLANTS)
        self.parts = list(PARTS)
        self.now = 0.0
        self.call_takes_s = 0.0
        self.entries: dict[str, Json] = {}
        self.held: dict[str, set[str]] = {name: set() for name in [*PLANTS, "t0", "t1"]}
        self.lives: Counter[str] = Counter()
        self.forks: list[Json] = []
        self.stranded: list[Json] = []
        members: list[Json] = [
            {
                "name": name,
                "role": "plant" if name in PLANTS else "tablet",
                "identity": name,
                "writer": name,
                "peers": [],
            }
            | {"follows": None if name in PLANTS else PARTS, "courier": name == "c0"}
            for name in [*self.held, "c0"]
        ]
        self.event("begin", host=0, shape={"hosts": ["here"]}, members=members, proxied=True)

    def add_plant(self, name: str) -> None:
        """It has been there from the beginning."""
        members = self.events[0]["members"]
        members.append(members[0] | {"name": name, "identity": name, "writer": name})
        self.plants.append(name)
        self.held[name] = set()

    def event(self, event: str, **fields: object) -> None:
        self.now += 0.01
        self.events.append({"event": event, "t": self.now, **fields})

    def call(self, node: str, verb: str, answer: Json | list[Json], status: int = 200, **fields: object) -> None:
        id = str(len(self.events))
        self.event("call", id=id, node=node, life=self.lives[node], verb=verb, **fields)
        lines = {digest(line): line for line in map(json.dumps, answer if isinstance(answer, list) else [answer])}
        self.now += self.call_takes_s
        self.event("lines", lines=lines)
        self.event("answer", id=id, status=status, lines=list(lines))

    def lane(self, node: str, part: str) -> list[Json]:
        entries = (self.entries[id] for id in self.held[node] if self.entries[id]["part"] == part)
        return sorted(entries, key=lambda entry: (entry["height"], entry["id"]))

    def append(self, node: str, fields: Json) -> str:
        lane, id = self.lane(node, fields["part"]), digest(str(len(self.entries)))
        parents = sorted({entry["id"] for entry in lane} - {id for entry in lane for id in entry["parents"]})
        height = 1 + max((entry["height"] for entry in lane), default=0)
        self.entries[id] = fields | {"id": id, "parents": parents, "height": height, "writer": node}
        self.held[node].add(id)
        return id

    def record(self, tablet: str, key: str, parts: str = "A", kind: str = "count") -> list[str]:
        fields = {"kind": kind, "counter": "n", "delta": 1}
        body = [fields | {"part": part, "source": f"{key}#{number}"} for number, part in enumerate(parts)]
        ids = [self.append(tablet, patch) for patch in body]
        self.call(tablet, "patches", {"ids": ids, "repeated": False}, body=body, key=key)
        return ids

    def photograph(self, tablet: str) -> None:
        """Records a note with the photo `f`."""
        patch = {"kind": "note", "part": "A", "source": "photo#0"}
        id = self.append(tablet, patch | {"attachment": {"photo": "f"}})
        body = [patch | {"attachment": {"base64": "e30="}}]
        self.call(tablet, "patches", {"ids": [id], "repeated": False}, body=body, key="photo")

    def judge(self, plant: str, key: str, step: Json, **fields: object) -> str:
        """Writes an order and its receipt, which no client sees."""
        common = {"part": step["part"], "key": key, "order": digest(key)}
        self.append(plant, common | {"kind": "submission", "steps": [step | {"id": digest(key + "0")}]})
        at = datetime.fromtimestamp(self.now, UTC).isoformat()
        return self.append(plant, common | ACCEPTED | {"kind": "receipt", "outcomes": [{}], "at": at} | fields)

    def order(
        self,
        plant: str,
        key: str,
        kind: str = "revise",
        copies: int = 1,
        expect: str | None = None,
        min_copies: int = 1,
        allow_stale: bool = False,
        sites: int = 1,
    ) -> Json:
        step = {"kind": kind, "part": "A"} | ({"expect": expect} if expect else {})
        receipt = self.judge(plant, key, step, allow_stale=allow_stale)
        answer = ACCEPTED | {"order": digest(key), "tick": receipt, "copies": copies, "waited_for_touch": False}
        answer |= {"sites": sites, "bases": {"A": basis_text(self.lane(plant, "A"))}}
        body = {"key": key, "by": "me", "steps": [step], "min_copies": min_copies, "allow_stale": allow_stale}
        self.call(plant, "orders", answer, body=body)
        return answer

    def adopt(self, plant: str, run: str, marked: bool = True) -> None:
        """The plant shows this entry without its pack."""
        self.now += 0.01
        self.held[plant].add(run)
        entry = self.entries[run]
        if marked:
            step = {"kind": "piece", "part": entry["part"], "writer": entry["writer"], "runs": [run]}
            self.judge(plant, f"adoption/{run}", step)

    def settle(self) -> None:
        """Every plant is ready, and has been for long."""
        for plant in self.plants:
            self.status(plant)
        self.now += 20

    def give(self, source: str, *targets: str) -> None:
        """History moves, and no client sees it."""
        for target in targets:
            self.held[target] |= self.held[source]

    def sync(self, tablet: str, peer: str, received: int = 0, final: bool = False) -> None:
        self.give(tablet, peer)
        self.give(peer, tablet)
        cost = {"sent": 0, "received": received, "bytes_sent": 200, "bytes_received": 200, "round_trips": 1}
        self.call(tablet, "sync", cost, peer=peer, final=final)

    def read(self, node: str, part: str = "A", basis: str | None = None, final: bool = False, **wrong: object) -> None:
        query = {"part": part} | ({"basis": basis} if basis else {})
        if lane := self.lane(node, part):
            self.call(node, "reading", reading_of(lane) | wrong, query=query, final=final)
        else:
            self.call(node, "reading", {"code": "no-such-part"}, 404, query=query, final=final)

    def status(self, plant: str, final: bool = False, **wrong: object) -> None:
        held = sorted(self.held[plant])
        answer = {
            "ready": True,
            "unsent": 1,
            "out_of_touch_with": [],
            "entries": len(held),
            "history_hash": digest(str(held)),
        }
        self.call(
            plant,
            "status",
            answer
            | {"forks": self.forks, "deferred": self.deferred, "stranded": self.stranded, "refusals": []}
            | wrong,
            final=final,
        )

    def changes(self, plant: str, **notes: bool) -> None:
        lanes = {part: lane for part in self.parts if (lane := self.lane(plant, part))}
        changes = [{"part": part, "basis": basis_text(lane)} for part, lane in lanes.items()]
        self.call(plant, "changes", {"changes": changes}, **notes)

    def destroy(self, node: str, backup_began: float | None = None, keeping: frozenset[str] = frozenset()) -> None:
        self.lives[node] += 1
        self.held[node] = set(keeping)
        self.event("life", node=node, life=self.lives[node], backup_began=backup_began)

    def finish(self, feed: bool = True, fault_count: int = 0) -> Record:
        """Whatever some node still holds reaches all of them, and is read back."""
        everything = set().union(*self.held.values())
        for node in self.held:
            self.held[node] = everything
            if node in self.plants and feed:
                self.changes(node)
            for part in self.parts:
                self.read(node, part, final=True)
                if lane := self.lane(node, part):
                    self.call(node, "trail", lane, query={"part": part}, final=True)
            self.call(node, "verify", {"fault_count": fault_count, "false_receipt_count": 0}, final=True)
            if node in self.plants:
                self.status(node, final=True)
        self.event("end", host=0)
        return Record(self.events)


Plot = Callable[[Story, bool], Record | None]
PLOTS: list[tuple[str, Plot]] = []


def breaks(check: str) -> Callable[[Plot], Plot]:
    def register(plot: Plot) -> Plot:
        PLOTS.append((check, plot))
        return plot

    return register

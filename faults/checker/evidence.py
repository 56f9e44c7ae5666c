"""What the record proves that each node held, and since when."""

import math
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field

from .adoptions import Adoptions
from .lanes import read_lanes
from .record import Call, Record
from .trouble import Trouble

Row = tuple[float, int, Call]
"""A time, all that was known by then, and the call that added to it."""


class Ledger:
    """Sets of entries by node, life and part. A restored life has what its backup must have had."""

    def __init__(self, record: Record) -> None:
        self._record = record
        self._rows: dict[tuple[str, int, str], list[Row]] = defaultdict(list)

    def add(self, node: str, life: int, part: str, mask: int, proof: Call) -> None:
        """Proofs must come in the order of their answers."""
        rows = self._rows[node, life, part]
        known = rows[-1][1] if rows else 0
        if mask & ~known:
            rows.append((proof.answered, known | mask, proof))

    def _lineage(self, node: str, life: int, part: str, time: float) -> Iterator[tuple[list[Row], int]]:
        """The rows of this life and of those it was restored from, each with how many of them apply."""
        while True:
            rows = self._rows.get((node, life, part), [])
            yield rows, bisect_left(rows, time, key=lambda row: row[0])
            if life == 0 or (began := self._record.rebirths[node][life]["backup_began"]) is None:
                return
            life, time = life - 1, min(time, began)

    def before(self, node: str, life: int, part: str, time: float = math.inf) -> int:
        mask = 0
        for rows, count in self._lineage(node, life, part, time):
            mask |= rows[count - 1][1] if count else 0
        return mask

    def proof(self, node: str, life: int, part: str, mask: int) -> Call:
        """The first call that shows that the node had one of these entries."""
        rows = (row for rows, count in self._lineage(node, life, part, math.inf) for row in rows[:count])
        return min((call for _, known, call in rows if known & mask), key=lambda call: call.answered)

    def ever(self) -> dict[str, int]:
        masks: dict[str, int] = defaultdict(int)
        for (_, _, part), rows in self._rows.items():
            masks[part] |= rows[-1][1] if rows else 0
        return masks


@dataclass
class Verdict:
    cases: int = 0
    """How often the promise was put to the test."""
    violations: list[str] = field(default_factory=list)
    notes: dict[str, int] = field(default_factory=dict)

    def holds(self, condition: object) -> bool:
        self.cases += 1
        return bool(condition)

    def broken(self, evidence: str) -> None:
        self.violations.append(evidence)


class Evidence:
    def __init__(self, record: Record) -> None:
        self.record = record
        self.lanes, self.parsed = read_lanes(record)
        self.adoptions = Adoptions(record, self.lanes)
        self.trouble = Trouble(record)
        self.shown = Ledger(record)
        """What a node acknowledged, or showed to a reader."""
        self.handed = Ledger(record)
        """What a tablet's sync said that its peer had saved. It may lie on the shelf."""
        self.written = Ledger(record)
        """The patches that a tablet acknowledged."""
        self.reads: list[tuple[Call, int]] = []
        """Each answer to a latest read, with what it showed. A 404 shows nothing."""
        self.first_sent: dict[str, float] = {}
        for call in record.calls("orders"):
            self.first_sent.setdefault(call.body["key"], call.sent)
        self._written_parts: dict[str, set[str]] = defaultdict(set)
        for call in sorted(record.all_calls, key=lambda call: call.answered):
            self._learn(call)
        self.final_trails = {(call.node, call.part): mask for call, mask in self.reads if self._is_final_trail(call)}

    def _is_final_trail(self, call: Call) -> bool:
        return call.final and call.verb == "trail" and call.node in self.record.plants

    def shows(self, call: Call) -> dict[str, int]:
        """The entries that a successful call proves its node to have, by part."""
        if call.verb == "reading":
            return {call.part: self.lanes[call.part].at(call.json["basis"])}
        if call.verb == "trail":
            return {call.part: self.lanes[call.part].exactly(self.parsed[line]["id"] for line in call.lines)}
        if call.verb == "changes":
            return {each["part"]: self.lanes[each["part"]].at(each["basis"]) for each in call.json["changes"]}
        if call.verb == "orders":
            return {part: self.lanes[part].at(basis) for part, basis in call.json["bases"].items()}
        masks: dict[str, int] = defaultdict(int)
        if call.verb == "patches":
            for patch, id in zip(call.body, call.json["ids"], strict=False):
                masks[patch["part"]] |= self.lanes[patch["part"]].bit(id)
        return masks

    def _learn(self, call: Call) -> None:
        masks = self.shows(call) if call.ok else {}
        for part, mask in masks.items():
            self.shown.add(call.node, call.life, part, mask, call)
            if call.verb == "patches":
                self.written.add(call.node, call.life, part, mask, call)
                self._written_parts[call.node].add(part)
        if call.verb in ("reading", "trail") and "basis" not in call.query and call.status in (200, 404):
            self.reads.append((call, masks.get(call.part, 0)))
        if call.verb == "sync" and call.ok and (life := self.record.peer_life(call)) is not None:
            for part in self._written_parts[call.node]:
                mask = self.written.before(call.node, call.life, part, call.sent)
                self.handed.add(self.record.peer(call), life, part, mask, call)

    def lacks(self, read: Call, shown: int, owed: int) -> int:
        """Those of `owed` that a read surely lacks.

        If a head of its basis was later destroyed, no trail may tell what lay under it. Only the count is left then.
        """
        if read.verb == "reading" and read.ok and not self.lanes[read.part].describes(shown):
            return owed & ~shown if read.json["entries"] < (owed | shown).bit_count() else 0
        return owed & ~shown

    def other_copies_outlive(self, order: Call, until: float) -> bool:
        """Whether one of the unnamed other plants that `copies` counts must still have its copy, whichever they are."""
        return bool(len(self._losers(order, until)) < order.json["copies"] - 1)

    def other_sites_outlive(self, order: Call) -> bool:
        """The same for the other sites that `sites` counts, until the end. Only a run with sites says where plants stand."""
        site = {plant: self.record.members[plant].get("site") for plant in self.record.plants}
        struck = {site[plant] for plant in self._losers(order, math.inf)} - {site[order.node]}
        return len(set(site.values())) > 1 and len(struck) < order.json["sites"] - 1

    def _losers(self, order: Call, until: float) -> set[str]:
        """The other plants that may have lost a copy of the order by then."""
        record, losers = self.record, set()
        for plant in set(record.plants) - {order.node}:
            first = record.life_at(plant, self.first_sent[order.body["key"]] - record.skew_s)
            last = record.life_at(plant, until + record.skew_s)
            if not record.keeps(plant, first, order.answered + record.skew_s, last):
                losers.add(plant)
        return losers

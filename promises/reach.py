"""What the faults allowed at each moment: who was in reach, and who had a reason not to serve."""

import math
from bisect import bisect_right
from collections import defaultdict
from typing import NamedTuple

from losses import Losses
from record import Json, Record

RELINK_S = 5  # How long plants may take to find each other again after a fault.
SILENT_S = 1  # A link that is suddenly delayed for so long cannot be told from one that is cut.
OF_DISKS = ("full-disk", "slow-disk", "hung-disk")
OF_MEMBERS = ("join", "retire", "replace", "revoke", "move")


class Span(NamedTuple):
    node: str
    since: float
    until: float


class Cut(NamedTuple):
    """It was surely in force from `since` to `until`. The first of each pair could not be heard by the second."""

    pairs: set[tuple[str, str]]
    since: float
    until: float


def pairs_of(fault: Json) -> set[tuple[str, str]]:
    if "cut" in fault:
        return {(a, b) for a, b in fault["cut"]}
    pairs = {(a, b) for a in fault["side"] for b in fault["rest"]}
    return pairs if fault["fault"] == "split-one-way" else pairs | {(b, a) for a, b in pairs}


def of_plants(pairs: set[tuple[str, str]]) -> set[tuple[str, str]]:
    return {(a, b) for a, b in pairs if a.startswith("plant") and b.startswith("plant")}


class Reach:
    def __init__(self, record: Record, losses: Losses) -> None:
        self.record, self.losses = record, losses
        self.served: dict[str, list[Json]] = defaultdict(list)  # The calls that prove a plant ready, as they were sent.
        proofs = [it for it in record.of("read") if it["latest"] and it["code"] in (200, 404)]
        proofs += record.answered("order") + [it for it in record.of("status") if it["ready"]]
        for call in sorted(proofs, key=lambda call: call["t0"]):
            self.served[call["node"]] += [call] * call["node"].startswith("plant")
        self.dead = [Span(it["node"], it["t1"], self.next_start(it["node"], it["t1"])) for it in record.of("end")]
        self.paused = [Span(it["node"], it["t"], it.get("until", math.inf)) for it in losses.of("pause")]
        self.hung = [Span(it["node"], it["t"], it["until"]) for it in losses.of("hung-disk")]
        cuts = [it for it in losses.faults if it.keys() & {"side", "cut"}]
        self.cuts = [Cut(of_plants(pairs_of(it)), it["t"], it["until"]) for it in cuts]
        delays = ((it, {(a, b) for a, b, delay in it.get("delays", []) if delay >= SILENT_S}) for it in cuts)
        self.delays = [Cut(of_plants(pairs), it["t"], it["until"]) for it, pairs in delays if pairs]
        # Each lasts until its node runs freely again, which need not be ready then.
        harms = [Span(it["node"], it["t0"], self.next_start(it["node"], it["t1"])) for it in record.of("end")]
        harms += [Span(it["node"], it["t"], it["t"]) for it in record.of("start") + record.of("stopped")]
        lasting = record.of("frozen") + [it for kind in OF_DISKS for it in losses.of(kind)]
        harms += self.paused + [Span(it["node"], it["t"], it["until"]) for it in lasting]
        self.harms = [span for span in harms if span.node.startswith("plant")]
        self.away = [span._replace(until=self.back(span.node, span.until)) for span in self.harms]

    def next_start(self, node: str, time: float) -> float:
        starts = (it["t"] for it in self.record.of("start") if it["node"] == node and it["t"] > time)
        return float(min(starts, default=math.inf))

    def back(self, plant: str, time: float) -> float:
        calls = self.served[plant]
        later = calls[bisect_right(calls, time, key=lambda call: call["t0"]) :][:50]
        return float(min((call["t1"] for call in later), default=math.inf))

    def plants(self, time: float) -> set[str]:
        return {it["node"] for it in self.record.of("member") if it["node"].startswith("plant") and it["t"] < time}

    def is_plain(self, since: float, until: float) -> bool:
        """The record has every fault, and the fleet was steady in that time."""
        return not self.record.theme["hosts"] and self.is_steady(since, until)

    def is_steady(self, since: float, until: float) -> bool:
        """Each plant may link to each and be its keeper, and no member changed in that time."""
        theme, losses = self.record.theme, self.losses
        if theme["dial_out"] or theme["named_keepers"]:
            return False
        changes = (it for kind in OF_MEMBERS for it in losses.of(kind) if it["node"].startswith("plant"))
        is_changing = any(
            (it.get("began") or it["t"]) < until and since - RELINK_S < losses.spread_by(it.get("until") or it["t"])
            for it in changes
        )
        return not is_changing and not any(
            it["node"].startswith("plant") and it["t"] < until for it in losses.of("clone")
        )

    def around(self, plant: str, since: float, until: float) -> set[str]:
        """The plants that were down, paused, sick, starting or cut from this one in that time, or shortly before it."""
        since -= RELINK_S
        troubled = {span.node for span in self.away if span.since < until and since < span.until}
        for cut in (it for it in self.cuts + self.delays if it.since < until + SILENT_S and since < it.until):
            troubled |= {name for pair in cut.pairs if plant in pair for name in pair if name != plant}
        return troubled

    def in_reach(self, plant: str, since: float, until: float) -> set[str]:
        """The plants that anything which this one sent in that time could have got to, also by way of others."""
        cut = {pair for it in self.cuts if it.since < since and until < it.until for pair in it.pairs}
        dead = {span.node for span in self.dead if span.since < since and until < span.until}
        clones = {f"{it['node']}-clone" for it in self.losses.of("clone") if it["node"].startswith("plant")}
        alive, reached = (self.plants(until) | clones) - dead, {plant}
        while more := {name for name in alive - reached if any((sender, name) not in cut for sender in reached)}:
            reached |= more
        return reached

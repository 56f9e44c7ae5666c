"""Whole or nothing (P3 and P5): no piece shows, and no gap is stepped over, until the rest is gone for good."""

import math
from bisect import bisect_left
from collections import defaultdict
from functools import cache

from .evidence import Evidence, Verdict
from .lanes import basis_ids
from .record import Call

Life = tuple[str, int]


def shifts_and_orders(evidence: Evidence) -> dict[str, dict[str, int]]:
    """The entries of each, by part."""
    units: dict[str, dict[str, int]] = defaultdict(lambda: defaultdict(int))
    for part, lane in evidence.lanes.items():
        for id, entry in lane.entries.items():
            if "source" in entry:
                units[entry["source"].split("#")[0]][part] |= lane.bit(id)
    for call in evidence.record.answered("patches"):
        for part, mask in evidence.shows(call).items():
            units[call.event["key"]][part] |= mask
    for call in evidence.record.answered("orders"):
        for part, basis in call.json["bases"].items():
            units[f"{call.body['key']} in {call.json['tick']}"][part] |= evidence.lanes[part].exactly(basis_ids(basis))
    return units


def from_packs(evidence: Evidence, call: Call, part: str, shown: int) -> int:
    """What a node with the whole history shows of a lane, less what it marks as a piece."""
    adoptions = evidence.adoptions
    if call.answered > adoptions.at(part) and not evidence.lanes[part].describes(shown):
        return 0  # A head that no trail has may be a mark.
    return shown & ~adoptions.marked(part, shown)


def sightings(evidence: Evidence) -> list[tuple[Call, str, int]]:
    """Each latest view of a lane at a node with the whole history, with the entries that prove their packs."""
    record = evidence.record
    return [
        (call, part, from_packs(evidence, call, part, shown))
        for call in sorted(record.answered("reading", "trail", "changes"), key=lambda call: call.answered)
        if record.holds_everything(call.node) and "basis" not in call.query
        for part, shown in evidence.shows(call).items()
    ]


def whole(evidence: Evidence, verdict: Verdict) -> None:
    """P3: a plant that shows any of a shift or an order shows all of it, or marks it. A trail has all parents."""
    record, units = evidence.record, shifts_and_orders(evidence)
    by_part: dict[str, list[tuple[str, int]]] = defaultdict(list)
    for name, masks in units.items():
        for part, mask in masks.items() if len(masks) > 1 or sum(masks.values()).bit_count() > 1 else ():
            by_part[part].append((name, mask))
    begun: dict[tuple[str, int, str], Call] = {}
    for call, part, proved in sightings(evidence):
        for name, mask in by_part[part]:
            if mask & proved:
                begun.setdefault((call.node, call.life, name), call)
    for call, shown in evidence.reads:
        proved = from_packs(evidence, call, call.part, shown)
        for name, mask in by_part[call.part]:
            first = begun.get((call.node, call.life, name))
            gone = evidence.lacks(call, shown, mask) if first else 0
            if first and (first.answered < call.sent or mask & proved) and not verdict.holds(not gone):
                lacks = evidence.lanes[call.part].name(gone)
                verdict.broken(f"{first} shows some of {name} with no mark, but {call} lacks {lacks}")
    for call in {call.lines: call for call in record.answered("trail")}.values():
        seen: set[str] = set()
        for entry in map(evidence.parsed.__getitem__, call.lines):
            if not verdict.holds(seen.issuperset(entry["parents"])):
                verdict.broken(f"{call} has {entry['id'][:12]} before, or without, one of its parents")
            seen.add(entry["id"])
    sizes = {call.event["key"]: len(call.body) for call in record.calls("patches")}
    for name in {name for _, _, name in begun} & set(sizes):
        found = sum(mask.bit_count() for mask in units[name].values())
        if not verdict.holds(found >= sizes[name]):
            verdict.broken(f"only {found} of the {sizes[name]} patches of {name} were saved")


def gaps(evidence: Evidence, verdict: Verdict) -> None:
    """P5: a plant that shows a tablet's patch shows all that the tablet acknowledged before it on that disk."""
    record = evidence.record
    origins: dict[str, tuple[Life, float]] = {}
    writers: dict[str, set[Life]] = defaultdict(set)
    first_sent = {call.event["key"]: call.sent for call in reversed(list(record.calls("patches")))}
    for call in record.answered("patches"):
        origins |= dict.fromkeys(call.json["ids"], ((call.node, call.life), first_sent[call.event["key"]]))
        for patch in call.body:
            writers[patch["part"]].add((call.node, call.life))
    seen: dict[tuple[Life, str], int] = defaultdict(int)
    reached: dict[tuple[Life, Life], list[tuple[Call, float]]] = defaultdict(list)
    for call, part, proved in sightings(evidence):
        reader = call.node, call.life
        new, seen[reader, part] = proved & ~seen[reader, part], seen[reader, part] | proved
        for writer, sent in (origins[id] for id in evidence.lanes[part].ids(new) if id in origins) if new else ():
            if not (rows := reached[reader, writer]) or rows[-1][1] < sent:
                rows.append((call, sent))
    adopted_at = cache(lambda tablet: evidence.adoptions.first_of(record.members[tablet]["writer"]))
    for call, shown in evidence.reads:
        for writer in writers[call.part] if record.holds_everything(call.node) else ():
            rows = reached[(call.node, call.life), writer]
            if count := bisect_left(rows, min(call.sent, adopted_at(writer[0])), key=lambda row: row[0].answered):
                proof, sent = rows[count - 1]
                gone = evidence.lacks(call, shown, evidence.written.before(*writer, call.part, sent))
                if not verdict.holds(not gone):
                    lacks = evidence.lanes[call.part].name(gone)
                    verdict.broken(f"{proof} shows a later patch of {writer[0]}, but {call} lacks {lacks}")


def pack_elsewhere(evidence: Evidence, part: str, runs: int, time: float) -> str | None:
    """Why one of these runs was not gone for good: its writer or a plant still had the pack then."""
    record = evidence.record
    for node, member in record.members.items():
        life = record.life_at(node, time + 2 * record.skew_s)
        if node in record.plants:
            ledger, since = evidence.shown, min(time, evidence.adoptions.at(part))
        elif sum(other["writer"] == member["writer"] for other in record.members.values()) == 1:
            ledger, since = evidence.written, math.inf
        else:
            continue  # Either of two clones may answer for both.
        if kept := runs & ledger.before(node, life, part, since):
            return f"{node} still had {evidence.lanes[part].name(kept)}, from {ledger.proof(node, life, part, kept)}"
    return None


def pieces(evidence: Evidence, verdict: Verdict) -> None:
    """P3: a plant adopts a run only once its writer and every plant lack the pack, and then each reading says so."""
    record, adoptions = evidence.record, evidence.adoptions
    verdict.notes["runs in which a plant adopted"] = bool(adoptions.marks or adoptions.unseen)
    verdict.notes["marks of pieces"] = sum(map(len, adoptions.marks.values()))
    for part, marks in adoptions.marks.items():
        for mark in marks:
            names = [name for name, member in record.members.items() if member["writer"] == mark.step["writer"]]
            lost_a_disk = len(names) > 1 or any(record.life_at(name, mark.time + 2 * record.skew_s) for name in names)
            runs = evidence.lanes[part].exactly(mark.step["runs"])
            why = pack_elsewhere(evidence, part, runs, mark.time) if lost_a_disk else "that had lost no disk"
            if not verdict.holds(not why):
                verdict.broken(f"at {mark.time:.3f} a plant adopted runs of {part} by {names}, though {why}")
    for call in record.answered("reading"):
        if call.part in adoptions.marks or call.json["pieces"]:
            shown = evidence.shows(call)[call.part]
            marks = [mark for mark in adoptions.marks.get(call.part, ()) if mark.bit & shown]
            named = {run for mark in marks for run in mark.step["runs"]}
            known = evidence.lanes[call.part].describes(shown)
            if known and not verdict.holds(named == {piece["run"] for piece in call.json["pieces"]}):
                verdict.broken(f"{call} names other pieces than its trail marks")
    for call in record.answered("status"):
        for part in call.json.get("adopted_parts", []) if call.life == len(record.rebirths[call.node]) else ():
            if not verdict.holds(part in adoptions.marks):
                verdict.broken(f"{call} says that the plant adopted in {part}, whose trail has no mark")

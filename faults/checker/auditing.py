"""The promises to auditors and to recalls: replays, deep reads, listings and photos."""

import base64
import json
from collections import defaultdict

from .evidence import Evidence, Verdict
from .record import Call, Record
from .releasing import RECALLS

WORST_FIRST = ("escape", "scrapped", "contested", "held", "nonconforming", "in-work", "released")


def is_listed(part: str, status: str) -> bool:
    """The lane of recalls is no part, and is listed only if something is amiss there."""
    return part != RECALLS or WORST_FIRST.index(status) < WORST_FIRST.index("in-work")


def readings(record: Record) -> dict[tuple[str, str], Call]:
    """One for each part and basis. `identical` holds the others to it."""
    return {(call.part, call.json["basis"]): call for call in record.answered("reading")}


def replayed(evidence: Evidence, verdict: Verdict) -> None:
    """P2: every export replays, with no node, to the bytes that nodes give at its basis."""
    known = readings(evidence.record)
    for event in evidence.record.events["replay"]:
        what = f"the export of {event['part']} from {event['node']} at {event['t']:.3f}"
        if not verdict.holds(event["code"] == 0):
            verdict.broken(f"{what} does not replay: {event['remarks'][:400]}")
            continue
        call = known.get((event["part"], json.loads(event["reading"])["basis"]))
        if call and event["reading"].rstrip("\n") != call.lines[0]:
            verdict.broken(f"{what} replays to other bytes than {call}")


def may_be_stale(record: Record, call: Call) -> bool:
    """Whether it was made at a tablet that had not yet ended a sync with a plant in that life."""
    syncs = (it for it in record.answered("sync") if (it.node, it.life) == (call.node, call.life))
    is_served = any(it.answered < call.sent and record.peer(it) in record.plants for it in syncs)
    return call.node not in record.plants and not is_served


def deep(evidence: Evidence, verdict: Verdict) -> None:
    """P4: a deep read has every component, each as it reads at the basis named, and the worst status of them all."""
    known = readings(evidence.record)
    for call in evidence.record.answered("deep"):
        own, parts = call.json["reading"], call.json["parts"]
        # A released component that is stale shows as not held, and counts as in work.
        shown = {part: each for part, each in parts.items() if each}
        if len(shown) < len(parts) and not verdict.holds(may_be_stale(evidence.record, call)):
            verdict.broken(f"{call} lacks a component, at a node where no part is stale")
        statuses = (each["status"] if each else "in-work" for each in [own, *parts.values()])
        worst = min(statuses, key=WORST_FIRST.index)
        if not verdict.holds(call.json["status"] == worst and set(own["components"]) <= set(parts)):
            verdict.broken(f"{call} leaves out a component, or is not as bad as its worst, which is {worst}")
        for part, each in (shown | {call.part: own}).items():
            if (plain := known.get((part, each["basis"]))) and not verdict.holds(
                plain.json["status"] == each["status"]
            ):
                verdict.broken(f"{call} says that {part} is {each['status']}, unlike {plain}")


def listed(evidence: Evidence, verdict: Verdict) -> None:
    """A listing's pages share a frontier, and it has each part that was shown before, once. The last has their statuses."""
    record = evidence.record
    pages: dict[str, list[Call]] = {}
    seen: dict[tuple[str, int], dict[str, float]] = defaultdict(dict)
    for call in record.answered("reading"):
        seen[call.node, call.life].setdefault(call.part, call.answered)
    statuses: dict[tuple[str, str], str] = {}
    last = {(call.node, call.part): call for call in record.answered("reading") if call.final}
    for call in record.answered("parts"):
        pages[call.node] = [*pages[call.node], call] if "after" in call.query else [call]
        first, rows = pages[call.node][0], [row for page in pages[call.node] for row in page.json["parts"]]
        frontier, names = first.json["frontier"], [row["part"] for row in rows]
        if not verdict.holds(call.json["frontier"] == frontier and names == sorted(set(names))):
            verdict.broken(f"{call} has another frontier than {first}, or its parts are out of order")
        for row in call.json["parts"]:
            if not verdict.holds(statuses.setdefault((frontier, row["part"]), row["status"]) == row["status"]):
                verdict.broken(f"{call} gives {row['part']} another status than a listing at the same frontier")
        if call.json["next"] is None:
            shown = {part for part, time in seen[first.node, first.life].items() if time < first.sent}
            if not verdict.holds(all(is_listed(row["part"], row["status"]) for row in rows)):
                verdict.broken(f"{first} has the lane of recalls, which is no part, though nothing is amiss there")
            amiss = last.get((first.node, RECALLS))
            if not (call.final and amiss and is_listed(RECALLS, amiss.json["status"])):
                shown -= {RECALLS}
            missing = {part for part in shown if part.startswith(call.query.get("prefix", ""))} - set(names)
            if not verdict.holds(not missing):
                verdict.broken(f"{first} leaves out {min(missing)}, which its plant had shown")
    for call in record.answered("parts"):
        for row in call.json["parts"] if call.final else ():
            reading = last.get((call.node, row["part"]))
            if not verdict.holds(reading and reading.json["status"] == row["status"]):
                verdict.broken(f"{call} says that {row['part']} is {row['status']}, unlike its reading {reading}")


def photos(evidence: Evidence, verdict: Verdict) -> None:
    """P1: a photo reads as it was sent, and ends at every plant if its tablet's disk lasted, or a plant's that had it."""
    record = evidence.record
    fetched = {(call.node, call.query["id"]): call for call in record.calls("photo")}
    for call in record.answered("patches"):
        for patch, id in zip(call.body, call.json["ids"], strict=False):
            part, lane = patch["part"], evidence.lanes[patch["part"]]
            if "attachment" not in patch or id not in lane.entries:
                continue
            photo = lane.entries[id]["attachment"]["photo"]
            sent = base64.b64decode(patch["attachment"]["base64"]).decode()
            holders = [(evidence.written, call.node), *((evidence.handed, plant) for plant in record.plants)]
            lasted = any(
                ledger.before(node, len(record.rebirths[node]), part) & lane.bit(id) for ledger, node in holders
            )
            answers = [fetched[plant, photo] for plant in record.plants if (plant, photo) in fetched]
            for answer in answers:
                if not verdict.holds(answer.lines == (sent,) if answer.ok else not lasted):
                    verdict.broken(f"{answer} does not give the photo of {call}")

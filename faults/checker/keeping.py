"""The promises that nothing is lost: P1 and P8."""

import math
import re
from collections import defaultdict
from collections.abc import Callable, Iterator
from functools import partial

from .evidence import Evidence, Verdict
from .lanes import basis_ids
from .record import Call

Copy = tuple[int, Callable[[int], object]]
"""Entries that must have survived, and a function that says where some of them are, and how that is known."""


def surviving(evidence: Evidence, part: str) -> Iterator[Copy]:
    """Entries that are proved to be on a disk that lasted to the end."""
    record = evidence.record
    # A carrier need not take, or keep, what two plants have.
    carriers_count = sum(bool(record.rebirths[plant]) for plant in record.plants) < 2
    for node, member in record.members.items():
        life = len(record.rebirths[node])
        ledgers = [evidence.shown, evidence.handed] if node in record.plants or carriers_count else [evidence.shown]
        for ledger in [] if member["courier"] else ledgers:
            if mask := ledger.before(node, life, part):
                yield mask, partial(ledger.proof, node, life, part)


def one_of_the_copies(order: Call, _: int) -> str:
    return f"{order}, with {order.json['copies']} copies at {order.json['sites']} sites"


def counted_copies(evidence: Evidence) -> dict[str, list[Copy]]:
    copies: dict[str, list[Copy]] = defaultdict(list)
    for order in evidence.record.answered("orders"):
        if evidence.other_copies_outlive(order, math.inf) or evidence.other_sites_outlive(order):
            for part, basis in order.json["bases"].items():
                # Only the receipt itself: a keeper may have shelved the tick for want of its causes.
                receipt = evidence.lanes[part].exactly(basis_ids(basis))
                copies[part].append((receipt, partial(one_of_the_copies, order)))
    return copies


def saved(evidence: Evidence, verdict: Verdict) -> None:
    """P1: whatever was acknowledged or shown ends up at every plant, unless every copy was destroyed."""
    record, counted = evidence.record, counted_copies(evidence)
    couriers = tuple(f"{name}/" for name, member in record.members.items() if member["courier"])
    excused = 0
    for part, ever in evidence.shown.ever().items():
        if part.startswith(couriers):
            continue
        lane = evidence.lanes[part]
        for plant in record.plants:
            lost = ever & ~evidence.final_trails.get((plant, part), 0)
            verdict.cases += ever.bit_count()
            owed = [copy for copy in [*surviving(evidence, part), *counted[part]] if copy[0] & lost] if lost else []
            if owed:
                gone, proof = owed[0][0] & lost, owed[0][1]
                verdict.broken(f"{plant} ends without {lane.name(gone)} of {part}; a copy outlived {proof(gone)}")
                break
        else:
            excused += lost.bit_count()
    verdict.notes["entries lost with every copy"] = excused


def stranded(evidence: Evidence, verdict: Verdict) -> None:
    """P1: a suffix is stranded only if its writer has lost a disk, and ends so only if no lasting disk had its cause."""
    record = evidence.record
    for call in record.answered("status"):
        for suffix in call.json.get("stranded", []):
            losses = (event for event in record.events["life"] if event["t"] < call.answered + record.skew_s)
            if not verdict.holds(any(record.members[it["node"]]["identity"] == suffix["writer"] for it in losses)):
                verdict.broken(f"{call} has given up a suffix of {suffix['writer']}, which had lost no disk")
    for call in record.last("status").values():
        verdict.cases += 1
        for suffix in call.json.get("stranded", []):
            verdict.notes["suffixes that end stranded"] = verdict.notes.get("suffixes that end stranded", 0) + 1
            named = re.fullmatch(r'entry (\w+) at height \d+ of part "(.*)"', suffix["missing"])
            cause = evidence.lanes[named[2]].starting(named[1]) if named else 0
            copies = surviving(evidence, named[2]) if named else ()
            if proof := next((prove(cause) for mask, prove in copies if mask & cause), None):
                verdict.broken(f"{call} has given up {suffix['missing']}, though a copy outlived {proof}")


def durable(evidence: Evidence, verdict: Verdict) -> None:
    """P1: a node goes on showing what it acknowledged or showed, through kills, and as far as its backup went."""
    for call, mask in evidence.reads:
        gone = evidence.lacks(call, mask, evidence.shown.before(call.node, call.life, call.part, call.sent))
        if not verdict.holds(not gone):
            proof = evidence.shown.proof(call.node, call.life, call.part, gone)
            verdict.broken(f"{call} lacks {evidence.lanes[call.part].name(gone)}, which {proof} had")
    for call in evidence.record.calls("reading", "trail"):
        if call.code == "basis-not-held":
            held = evidence.shown.before(call.node, call.life, call.part, call.sent)
            if not verdict.holds(evidence.lanes[call.part].at(call.query["basis"]) & ~held):
                verdict.broken(f"{call} says that it does not hold a basis that it showed before")


def catch_up(evidence: Evidence, verdict: Verdict) -> None:
    """P8: a wiped or restored plant answers only once it has its own kept orders, and what all other plants had."""
    record = evidence.record
    orders: dict[tuple[str, str], list[tuple[Call, int]]] = defaultdict(list)
    for order in record.answered("orders"):
        for part, mask in evidence.shows(order).items():
            orders[order.node, part].append((order, mask))
    for call, mask in evidence.reads:
        if call.node not in record.plants or call.life == 0:
            continue
        lane, born = evidence.lanes[call.part], record.rebirths[call.node][call.life]["t"] - record.skew_s
        others = [plant for plant in record.plants if plant != call.node]
        everywhere = -1 if others else 0
        for plant in others:
            life = record.life_at(plant, born)
            same_disk = life == record.life_at(plant, call.answered + record.skew_s)
            everywhere &= evidence.shown.before(plant, life, call.part, born) if same_disk else 0
        missed = [
            (order, gone)
            for order, own in orders[call.node, call.part]
            if order.life < call.life
            and (gone := evidence.lacks(call, mask, own))
            and evidence.other_copies_outlive(order, call.answered)
        ]
        verdict.cases += 1
        if missed:
            order, gone = missed[0]
            verdict.broken(
                f"{call} lacks {lane.name(gone)}, from {order} with {order.json['copies']} copies at {order.json['sites']} sites"
            )
        elif gone := evidence.lacks(call, mask, everywhere):
            verdict.broken(f"{call} lacks {lane.name(gone)}, which every other plant had shown")


def synced(evidence: Evidence, verdict: Verdict) -> None:
    """After a sync, a tablet reads all that the plant which served it had of its work list."""
    record = evidence.record
    listed: dict[tuple[str, int], float] = {}
    for call in record.answered("worklist"):
        listed.setdefault((call.node, call.life), call.answered)
    syncs: dict[tuple[str, int], list[Call]] = defaultdict(list)
    for sync in record.answered("sync"):
        if sync.event["peer"] in record.plants and sync.sent > listed.get((sync.node, sync.life), math.inf):
            syncs[sync.node, sync.life].append(sync)
    for call, mask in evidence.reads:
        follows = record.members[call.node]["follows"]
        earlier = [sync for sync in syncs[call.node, call.life] if sync.answered < call.sent]
        if earlier and (follows is None or call.part in follows):
            sync = earlier[-1]
            if (life := record.peer_life(sync)) is not None:
                owed = evidence.shown.before(record.peer(sync), life, call.part, sync.sent - record.skew_s)
                gone = evidence.lacks(call, mask, owed)
                if not verdict.holds(not gone):
                    verdict.broken(
                        f"{call} lacks {evidence.lanes[call.part].name(gone)}, which the plant had at {sync}"
                    )


def changes(evidence: Evidence, verdict: Verdict) -> None:
    """A follower of a plant's feed learns each part's last basis. A cursor from before a wipe is refused.

    A plant that has gone on from an era may honour it, by giving each part of the eras that the cursor may lack.
    """
    record = evidence.record
    learnt: dict[tuple[str, str], str] = {}
    previous: dict[str, Call] = {}
    statuses = record.answered("status")
    on_an_era = {(it.node, it.life) for it in statuses if (it.json.get("archive") or {}).get("floor_era")}
    for call in record.answered("changes"):
        if call.event.get("listing"):
            continue
        learnt |= {(call.node, change["part"]): change["basis"] for change in call.json["changes"]}
        if "after" in call.query and (source := previous.get(call.node)) and source.life != call.life:
            is_restored = record.rebirths[call.node][call.life]["backup_began"] is not None
            if not verdict.holds(not evidence.shows(source) or is_restored or (call.node, call.life) in on_an_era):
                verdict.broken(f"{call} took a cursor from before a wipe, from {source}")
        previous[call.node] = call
    for call in record.answered("reading"):
        last = call.final and call.node in record.plants
        if last and not verdict.holds(learnt.get((call.node, call.part)) == call.json["basis"]):
            verdict.broken(f"the feed never gave the basis of {call}")


def unsent(evidence: Evidence, verdict: Verdict) -> None:
    """P1: what a tablet calls sent, photos too, lasts as long as the plants' disks."""
    record = evidence.record
    losses = (event["t"] + record.skew_s for event in record.events["life"] if event["node"] in record.plants)
    last_loss = max(losses, default=-math.inf)
    said = {(call.node, call.life): call for call in record.answered("status") if call.json.get("unsent") == 0}
    first_sent = {call.event["key"]: call.sent for call in reversed(list(record.calls("patches")))}
    absent = {call.query["id"] for call in record.calls("photo")} - {it.query["id"] for it in record.answered("photo")}
    for call in record.answered("patches"):
        status = said.get((call.node, call.life))
        if status and last_loss < first_sent[call.event["key"]] and call.answered < status.sent:
            masks = evidence.shows(call).items()
            lost = any(mask & ~evidence.final_trails.get((record.plants[0], part), 0) for part, mask in masks)
            notes = (note for part, mask in masks for note in evidence.lanes[part].of_kind("note", mask))
            if lost or (photo_count(call) and any(it.get("attachment", {}).get("photo") in absent for it in notes)):
                verdict.broken(f"{status} has nothing unsent, but {call} is lost, and no plant has lost a disk since")
            verdict.cases += 1


def photo_count(call: Call) -> int:
    return sum("attachment" in patch for patch in call.body)


def offline(evidence: Evidence, verdict: Verdict) -> None:
    """P1: a tablet counts each patch and each photo as unsent until it has met another node."""
    record = evidence.record
    written: dict[tuple[str, int], list[Call]] = defaultdict(list)
    syncs: dict[str, list[Call]] = defaultdict(list)
    for call in record.answered("patches"):
        written[call.node, call.life] += [] if call.json["repeated"] else [call]
    for sync in record.calls("sync"):
        syncs[sync.node].append(sync)
        syncs[sync.event["peer"]].append(sync)
    for status in record.answered("status"):
        if status.node in record.plants or record.members[status.node]["peers"]:
            continue
        contacts = (sync.answered for sync in syncs[status.node] if sync.sent - record.skew_s < status.answered)
        met = max(contacts, default=-math.inf) + record.skew_s
        since = [call for call in written[status.node, status.life] if met < call.sent and call.answered < status.sent]
        least = sum(len(call.body) + photo_count(call) for call in since)
        if least and not verdict.holds(status.json["unsent"] >= least):
            verdict.broken(f"{status} has {status.json['unsent']} unsent, though {least} patches and photos are new")

"""The promises that a bad part is not released: P9, and failures that a plant holds but cannot read."""

import math
from collections import defaultdict
from collections.abc import Iterator

from .evidence import Evidence, Ledger, Verdict
from .lanes import is_failure, written_at
from .record import Call, Json

FRESH_S = 5
"""P9: a release is judged against every order that a majority of the plants held so long before."""
RECALLS = "twinlaw/recalls"
BEHIND_S = 0.9
STAMP_S = 2
"""How far a call's stamps may be from its coming and its answer."""
REFUSED_AFTER_S = 29
STUCK_SPREADS_S = 5
"""By then every plant in reach has a copy of a suffix that one of them has deferred."""


def is_release(order: Json) -> bool:
    return any(step["kind"] == "release" for step in order["steps"])


def attempts(evidence: Evidence) -> dict[tuple[str, str], list[Call]]:
    """The calls that a receipt may answer, by its key and writer."""
    calls: dict[tuple[str, str], list[Call]] = defaultdict(list)
    for call in evidence.record.calls("orders"):
        calls[call.body["key"], evidence.record.members[call.node]["writer"]].append(call)
    return calls


def deferred_patches(evidence: Evidence) -> Ledger:
    """What a plant saved in a sync that it answered with `deferred`, if its next status lists that tablet's suffix."""
    record, ledger = evidence.record, Ledger(evidence.record)
    syncs = [sync for sync in record.calls("sync") if sync.code == "deferred"]
    for status in sorted(record.answered("status"), key=lambda call: call.answered):
        for sync in [sync for sync in syncs if sync.event["peer"] == status.node and sync.answered < status.sent]:
            syncs.remove(sync)
            waiting = status.json.get("deferred", []) + status.json.get("stranded", [])
            writers = {suffix["writer"] for suffix in waiting if not suffix.get("loose")}
            if record.peer_life(sync) == status.life and record.members[sync.node]["identity"] in writers:
                for part in record.members[sync.node]["follows"] or ():
                    mask = evidence.written.before(sync.node, sync.life, part, sync.sent)
                    ledger.add(status.node, status.life, part, mask, status)
    return ledger


def held_by(evidence: Evidence, deferred: Ledger, call: Call, part: str) -> int:
    """What the plant must have had of a lane when this call was sent."""
    record, mask, earlier = evidence.record, 0, call.sent - STUCK_SPREADS_S
    for ledger in (evidence.shown, evidence.handed, deferred):
        mask |= ledger.before(call.node, call.life, part, call.sent)
    for plant in record.plants if record.begin["proxied"] else ():
        # A plant that starts must copy what is stuck first, so its own trouble is no excuse.
        stuck = deferred.before(plant, record.life_at(plant, call.sent), part, earlier)
        mask |= stuck if stuck and plant not in evidence.trouble.around(call.node, call.sent, call.sent) else 0
    return mask


def release(evidence: Evidence, verdict: Verdict) -> None:
    """No plant releases a part with a failure or a hold that it has saved, or that another plant has deferred."""
    record, sent_as, deferred = evidence.record, attempts(evidence), deferred_patches(evidence)
    stopped = [call for call in record.calls("orders") if call.code == "deferred" and is_release(call.body)]
    verdict.notes["releases stopped by what is deferred"] = len(stopped)
    verdict.notes["releases rejected"] = 0
    for part, lane in evidence.lanes.items():
        receipts = lane.of_kind("receipt")
        verdict.notes["releases rejected"] += sum(it.get("reason") in ("open-finding", "open-hold") for it in receipts)
        effects = list(lane.effects(receipts))
        blockers = {id: lane.bit(id) for id, entry in lane.entries.items() if is_failure(entry)}
        closers: dict[str, list[Json]] = defaultdict(list)
        for receipt, step, outcome in effects:
            if step["kind"] == "hold":
                blockers[step["id"]] = blockers.get(step["id"], 0) | lane.bit(receipt["id"])
            elif step["kind"] in ("lift", "dispose"):
                closers[outcome.get("hold") or outcome["finding"]].append(receipt)
        for receipt, step, _ in effects:
            calls = sent_as[receipt["key"], receipt["writer"]]
            if step["kind"] != "release" or not calls:
                continue
            held = -1
            for call in calls:
                held &= held_by(evidence, deferred, call, part)
            built_on, latest = lane.under([receipt["id"]]), max(call.answered for call in calls) + record.skew_s
            verdict.cases += 1
            for id, bits in blockers.items():
                if bits & built_on:
                    closed = any(lane.bit(closer["id"]) & built_on for closer in closers[id])
                else:
                    sent = (evidence.first_sent.get(closer["key"], math.inf) for closer in closers[id])
                    closed = not bits & held or any(time < latest for time in sent)
                if not closed:
                    verdict.broken(f"{calls[0]} released {part} while it held {lane.name(bits)}")


def judged_releases(evidence: Evidence) -> Iterator[tuple[str, Json, list[Call]]]:
    """Each receipt for a release, accepted or not, with its part and the calls that it may answer."""
    sent_as = attempts(evidence)
    for part, lane in evidence.lanes.items():
        for receipt in lane.of_kind("receipt"):
            submission = lane.entries.get(receipt["parents"][0])
            if submission and is_release(submission) and (calls := sent_as[receipt["key"], receipt["writer"]]):
                yield part, receipt, calls


def at_a_majority(evidence: Evidence, part: str, time: float) -> int:
    """What most plants had shown `FRESH_S` before this time, on the disks that they still had at it."""
    record = evidence.record
    at_least = [-1] + [0] * len(record.plants)
    for plant in record.plants:
        life = record.life_at(plant, time + record.skew_s)
        mask = evidence.shown.before(plant, life, part, time - FRESH_S - record.skew_s)
        for count in range(len(record.plants), 0, -1):
            at_least[count] |= at_least[count - 1] & mask
    return at_least[len(record.plants) // 2 + 1]


def blind(evidence: Evidence, verdict: Verdict) -> None:
    """P9: a release builds on every order that most plants held 5 s before, and needs most plants in reach."""
    record, orders = evidence.record, {}
    for part, lane in evidence.lanes.items():
        orders[part] = lane.exactly(receipt["id"] for receipt in lane.of_kind("receipt"))
    for part, receipt, calls in judged_releases(evidence):
        if receipt.get("allow_stale"):
            continue
        lane, time = evidence.lanes[part], max(calls[0].sent, written_at(receipt))
        missed = at_a_majority(evidence, part, time) & orders[part] & ~lane.under([receipt["id"]])
        reach = evidence.trouble.in_reach(calls[0].node, time - FRESH_S, time)
        if not verdict.holds(not missed):
            verdict.broken(f"{calls[0]} was judged without {lane.name(missed)} of {part}, which most plants had")
        elif 2 * len(reach) <= len(record.plants):
            verdict.broken(f"{calls[0]} was judged after {FRESH_S} s with only {sorted(reach)} in reach")


def needs_touch(order: Call) -> bool:
    return is_release(order.body) and not order.body.get("allow_stale")


def is_in_the_way(evidence: Evidence, release: Call) -> bool:
    """Whether an order that needs no touch may have waited a second behind this one, at any remove."""

    def parts(order: Call) -> set[str]:
        return {step[field] for step in order.body["steps"] for field in ("part", "assembly") if field in step}

    windows = evidence.record.windows()
    pauses = [(began, ended) for it, began, ended in windows if it["kind"] == "pause" and release.node in it["nodes"]]

    def has_waited(order: Call) -> bool:
        # A call that gets no answer may leave its order in the queue.
        until = order.answered if order.status else math.inf
        # A paused plant takes its calls in any order once it is woken.
        came_by = max([order.sent, *(ended for began, ended in pauses if began < order.sent + STAMP_S)]) + STAMP_S
        is_behind = release.sent < came_by and release.answered - STAMP_S < until
        return is_behind and max(order.sent, release.sent) + BEHIND_S < min(until, release.answered)

    there = (it for it in evidence.record.calls("orders") if (it.node, it.life) == (release.node, release.life))
    blocked = parts(release)
    for order in sorted(filter(has_waited, there), key=lambda it: it.sent):
        if parts(order) & blocked:
            if not needs_touch(order):
                return True
            blocked |= parts(order)
    return False


def stale(evidence: Evidence, verdict: Verdict) -> None:
    """P9: a receipt records `allow_stale`. Only a release without it waits for touch, and a refusal writes nothing."""
    record = evidence.record
    for _, receipt, calls in judged_releases(evidence):
        asked = {bool(call.body.get("allow_stale")) for call in calls if call.code != "out-of-touch"}
        if not verdict.holds(bool(receipt.get("allow_stale")) in asked):
            verdict.broken(f"{calls[0]} has a receipt that misstates `allow_stale`, or was refused and has one")
    for plant, status in record.last("status").items():
        if plant in record.plants and not verdict.holds(not status.json["out_of_touch_with"]):
            verdict.broken(f"{status} is still out of touch when all faults are over")
    waits = [
        call
        for call in record.calls("orders")
        if call.code == "out-of-touch" or (call.ok and call.json["waited_for_touch"])
    ]
    verdict.notes["releases that waited for touch"] = sum(call.ok for call in waits)
    verdict.notes["releases refused as out of touch"] = sum(not call.ok for call in waits)
    for call in waits:
        if not verdict.holds(needs_touch(call) and len(record.plants) > 1):
            verdict.broken(f"{call} waited for touch, which it did not need")
        elif not call.ok and call.answered - call.sent < REFUSED_AFTER_S and not is_in_the_way(evidence, call):
            verdict.broken(f"{call} was refused as out of touch without its wait")
        elif not call.ok and record.begin["proxied"]:
            troubled = evidence.trouble.around(call.node, call.sent, call.answered)
            if call.node not in troubled and 2 * len(troubled) < len(record.plants):
                verdict.broken(f"{call} was refused as out of touch, with trouble only at {sorted(troubled)}")


def recalls(evidence: Evidence, verdict: Verdict) -> None:
    """No plant releases a part on a gauge whose recall it has shown, and in the end none of that gauge's values counts.

    The runner gives such a part one value, which is older than the recall, and a plan that requires it.
    """
    record, lane = evidence.record, evidence.lanes.get(RECALLS)
    begun: dict[str, int] = defaultdict(int)
    for receipt, step, _ in lane.effects(lane.of_kind("receipt")) if lane else ():
        if step["kind"] == "recall":
            begun[step["gauge"]] |= evidence.lanes[RECALLS].bit(receipt["id"])
    recall_of = {
        patch["part"]: begun[patch["gauge"]]
        for call in record.calls("patches")
        for patch in call.body
        if begun.get(patch.get("gauge"))
    }
    for part, receipt, calls in judged_releases(evidence):
        held = (evidence.shown.before(call.node, call.life, RECALLS, call.sent) for call in calls)
        is_known = part in recall_of and all(mask & recall_of[part] for mask in held)
        if is_known and not verdict.holds(receipt["verdict"] != "accepted"):
            verdict.broken(f"{calls[0]} released {part}, though that plant had shown the recall of its gauge")
    for call in record.answered("reading"):
        if call.final and recall_of.get(call.part, 0) & evidence.final_trails.get((call.node, RECALLS), 0):
            counts = any(each["count"] for each in call.json["measurements"].values())
            if not verdict.holds(not counts and call.json["status"] != "released"):
                verdict.broken(f"{call} is {call.json['status']}, and may still count a value of a recalled gauge")

"""The promises that nodes go on working, and refuse only what they should: P5, P7 and P8."""

import itertools
import math

from .evidence import Evidence, Verdict
from .record import Call, Json, Record

IDLE_SYNC_BYTES = 4096
IDLE_SYNC_ROUND_TRIPS = 6
SILENT_LINK_S = {"plant": 6.5, "tablet": 20.5}

BACKUP_VERBS = ("backup", "restore")
PART_READS = ("reading", "trail", "deep", "export")
BUSY = {"catching-up", "busy"}
REFUSALS = {"refused", "bad-input"}
EXPECTED_CODES = {
    "reading": {"no-such-part", "basis-not-held"} | BUSY,
    "trail": {"no-such-part", "basis-not-held"} | BUSY,
    "deep": {"no-such-part"} | BUSY,
    "export": {"no-such-part"} | BUSY,
    "frontier": BUSY,
    "recalls": BUSY,
    "framed": {"no-such-part", "basis-not-held"} | BUSY,
    "photo": {"no-such-photo", "catching-up"},
    "parts": {"stale-cursor"} | BUSY,
    "changes": {"stale-cursor"} | BUSY,
    "orders": {"key-reused", "too-few-copies", "out-of-touch", "basis-not-held", "deferred"} | BUSY,
    "sync": {"unreachable", "deferred", "refused"} | BUSY,
    "receive": REFUSALS | BUSY,
}


def refusal(evidence: Evidence, verdict: Verdict) -> None:
    """P5: damaged history is refused with a reason and none of it is kept. Sound history is never refused."""
    record = evidence.record
    for call in record.calls("receive"):
        if call.status and call.code not in BUSY and not verdict.holds(call.code in REFUSALS and call.json["detail"]):
            verdict.broken(f"{call} answered a damaged suffix ({call.event['damage']}) with {call.lines[0][:200]}")
    couriers = {member["writer"] for member in record.members.values() if member["courier"]}
    for part, lane in evidence.lanes.items():
        if not verdict.holds(all(entry["writer"] not in couriers for entry in lane.entries.values())):
            verdict.broken(f"{part} has entries that came only in damaged suffixes")
    for call in record.calls("sync"):
        if not verdict.holds(call.code != "refused"):
            verdict.broken(f"{call} was refused: {call.json['detail']}")
    refusals = {
        (call.node, each["peer"], each["reason"]): call
        for call in record.answered("status")
        for each in call.json["refusals"]
        if each["peer"] in record.members
    }
    for (_, peer, reason), call in refusals.items():
        verdict.broken(f"{call} shows a refusal between it and {peer}: {reason}")


def idle_sync(evidence: Evidence, verdict: Verdict) -> None:
    """P7, in the small: when nothing is missing, a sync moves no entries and a fixed number of bytes."""
    for call in evidence.record.last("sync").values():
        cost = call.json
        cheap = cost["bytes_sent"] + cost["bytes_received"] <= IDLE_SYNC_BYTES
        if not verdict.holds(
            cheap and cost["sent"] == cost["received"] == 0 and cost["round_trips"] <= IDLE_SYNC_ROUND_TRIPS
        ):
            verdict.broken(f"{call} had nothing to move, and cost {call.lines[0]}")


def behind(evidence: Evidence, verdict: Verdict) -> None:
    """A plant calls no peer level that has been dead, paused or cut off for longer than a silent link to it lasts."""
    record, windows = evidence.record, evidence.record.windows()
    statuses = record.answered("status") if record.begin["proxied"] else ()
    for call, (role, silent_s) in itertools.product(statuses, SILENT_LINK_S.items()):
        since = call.sent - silent_s
        lasting = [fault for fault, began, ended in windows if began < since and call.answered < ended]
        away = {node for fault in lasting if fault["kind"] == "pause" for node in fault["nodes"]}
        away |= set(record.plants) - evidence.trouble.in_reach(call.node, since, call.answered)
        away = {node for node in away if record.members[node]["role"] == role}
        # A plant that was itself paused has yet to find out.
        pauses = (ended for fault, _, ended in windows if fault["kind"] == "pause" and call.node in fault["nodes"])
        if call.node in record.plants and not any(since < ended < call.answered + 1 for ended in pauses):
            for peer in call.json.get("peers", ()):
                if peer["name"] in away and not verdict.holds(not peer["level"]):
                    verdict.broken(f"{call} calls {peer['name']} level, which has been away for {silent_s} s")


def verified(evidence: Evidence, verdict: Verdict) -> None:
    """Each node's own `verify` finds no fault and no false receipt at the end."""
    answers = evidence.record.last("verify")
    for name, member in evidence.record.members.items():
        call = answers.get(name)
        if member["courier"] or verdict.holds(
            call and call.json["fault_count"] == call.json["false_receipt_count"] == 0
        ):
            continue
        verdict.broken(f"{call}: {call.lines[0][:500]}" if call else f"{name} was not verified")


def may_lack_its_history(evidence: Evidence, backup: Json) -> bool:
    """Whether the node is a plant that had answered nothing with its present disk. Even its first is a copied folder."""
    node, life = backup["node"], evidence.record.life_at(backup["node"], backup["began"])
    if node not in evidence.record.plants:
        return False
    return not any(each == life and answered < backup["began"] for _, answered, each in evidence.trouble.served[node])


def must_lack_its_history(evidence: Evidence, backup: Json) -> bool:
    """Whether the node is a plant that has lost its disk, and that said after the backup that it had yet to be ready."""
    record, node = evidence.record, backup["node"]
    life = record.life_at(node, backup["began"])
    if node not in record.plants or life == 0 or not may_lack_its_history(evidence, backup):
        return False
    # A later start waits again, though an earlier one may have been ready.
    starts = sorted(it["t"] for it in record.events["start"] if it["node"] == node)
    starts = [time for time in starts if time > record.rebirths[node][life]["t"]]
    first_run_ends = starts[1] if len(starts) > 1 else math.inf
    later = (it for it in record.all_calls if (it.node, it.life) == (node, life) and backup["t"] < it.sent)
    return any(
        call.code == "catching-up" or (call.verb == "status" and call.ok and not call.json["ready"])
        for call in later
        if call.answered < first_run_ends
    )


def backups(evidence: Evidence, verdict: Verdict) -> None:
    """P8: a running node makes a backup exactly if it has caught up with its disk. Each backup restores."""
    for event in evidence.record.events["command"]:
        is_made = event["verb"] == "backup" and event["code"] == 0
        if is_made and not verdict.holds(not must_lack_its_history(evidence, event)):
            verdict.broken(f"{event['node']} made a backup at {event['t']:.3f}, before it had caught up")
        is_early = event["verb"] == "backup" and "(catching-up)" in event["output"]
        is_right = event["code"] == 0 or (is_early and may_lack_its_history(evidence, event))
        if event["verb"] in BACKUP_VERBS and not verdict.holds(is_right):
            verdict.broken(f"`twinlaw {event['verb']}` failed at {event['node']}, {event['t']:.3f}: {event['output']}")


def may_fail(record: Record, call: Call) -> bool:
    """A read that meets a bad block of the index fails once, by design. So does a call to a node that is being stopped."""
    if call.code == "stopping":
        kills = (it for it in record.windows() if it[0]["kind"] == "kill" and call.node in it[0]["nodes"])
        return any(began < call.answered and call.sent < ended for _, began, ended in kills)
    flips = (began for fault, began, _ in record.windows() if fault["kind"] == "flip" and call.node in fault["nodes"])
    return call.code == "damaged" and not call.final and min(flips, default=math.inf) < call.sent


def follows(change: Call, part: str) -> bool:
    return bool(change.body.get("all") or part in change.body["parts"])


def is_withheld(record: Record, call: Call) -> bool:
    """A tablet may refuse to show a part that has joined its work list, until a plant has served that list."""
    if call.verb not in PART_READS or call.code != "deferred" or "work list has changed" not in call.json["detail"]:
        return False
    changes = [it for it in record.calls("worklist") if it.node == call.node and it.sent < call.answered]
    syncs = [it for it in record.answered("sync") if (it.node, it.life) == (call.node, call.life)]
    # A sync during which the list was replaced need not have served the list that the tablet now has.
    applied = [it for it in changes if it.life == call.life and it.status in (0, 200)]
    replaced = [new for old, new in itertools.pairwise(applied) if new.body != old.body]
    syncs = [it for it in syncs if not any(it.sent < new.answered and new.sent < it.answered for new in replaced)]
    served = [it.sent for it in syncs if it.event["peer"] in record.plants and it.answered < call.sent]
    served_at = max(served, default=-math.inf)
    unserved = [it for it in changes if it.answered > served_at]
    before = [it for it in changes if it.answered <= served_at and it.life == call.life][-1:]
    was_left_out = not any(it.ok for it in before) or not all(follows(it, call.part) for it in before + unserved)
    return was_left_out and any(follows(it, call.part) for it in unserved)


def progress(evidence: Evidence, verdict: Verdict) -> None:
    """P8: no node dies or hangs, no call gets an error without cause, and the fleet converges once it is left alone."""
    record = evidence.record
    verdict.notes["seconds that the runner stood still"] = round(sum(e["seconds"] for e in record.events["stall"]))
    for event in record.events["exit"]:
        verdict.broken(f"{event['node']} exited by itself with {event['code']} at {event['t']:.3f}")
    for event in record.events["hang"]:
        verdict.broken(f"at {event['t']:.3f}: {event['what']}")
    for event in record.events["command"]:
        if not verdict.holds(event["code"] == 0 or event["verb"] in BACKUP_VERBS):
            verdict.broken(f"`twinlaw {event['verb']}` failed at {event['node']}, {event['t']:.3f}: {event['output']}")
    unfinished = set(range(len(record.begin["shape"]["hosts"]))) - {event["host"] for event in record.events["end"]}
    if not verdict.holds(not unfinished):
        verdict.broken(f"the records of hosts {sorted(unfinished)} have no end")
    for call in record.all_calls:
        expected = call.status in (0, 200) or call.code in EXPECTED_CODES.get(call.verb, ()) or may_fail(record, call)
        if call.verb in ("reading", "trail", "export", "photo") and call.node not in record.plants:
            expected = expected and call.code != "catching-up"
        expected = expected or is_withheld(record, call)
        if not verdict.holds(expected and call.error != "TimeoutError"):
            verdict.broken(f"{call} got {call.error or call.lines[0][:300]}")

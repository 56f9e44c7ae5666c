"""The promises about what writers are told: keys, copies, counting once, and forks."""

import math
import re
from collections import Counter, defaultdict
from functools import cache, partial

from .evidence import Evidence, Verdict
from .lanes import basis_ids
from .record import Call, Json

KEEPERS_WAIT_S = 29
"""An order waits for its keepers for 30 s."""


def content(order: Call) -> object:
    return order.body["by"], order.body["steps"]


def keys(evidence: Evidence, verdict: Verdict) -> None:
    """A node that holds a key's answer gives it again and writes nothing, and refuses the key for other content."""
    record = evidence.record
    ids: dict[str, Call] = {}
    for call in record.answered("patches"):
        first = ids.setdefault(call.event["key"], call)
        if first is not call and not verdict.holds(call.json["ids"] == first.json["ids"] and call.json["repeated"]):
            verdict.broken(f"{call} did not repeat the answer of {first}")
    repeats = [call for call in record.calls("repeat") if call.ok]
    verdict.notes["calls made again after a lost disk"] = len(repeats)
    for call in repeats:
        first = ids.get(call.event["key"], call)
        if not verdict.holds(call.json["repeated"] and call.json["ids"] == first.json["ids"]):
            verdict.broken(f"{call} was saved again, though the tablet had fetched its patch back")
    by_key: dict[str, list[Call]] = defaultdict(list)
    for call in record.calls("orders"):
        by_key[call.body["key"]].append(call)
    for calls in by_key.values():
        for call in calls:
            same = [other for other in calls if other is not call and content(other) == content(call)]
            if call.code == "key-reused" and not verdict.holds(len(same) + 1 < len(calls)):
                verdict.broken(f"{call} was refused for a key that had no other content")
            held = [other for other in calls if call.ok and other.ok and holds_receipt(evidence, call, other)]
            if held and not verdict.holds(call.json["order"] in {other.json["order"] for other in held}):
                verdict.broken(f"{call} took a key that it held for other content, from {held[0]}")
    for part, lane in evidence.lanes.items():
        receipts: dict[str, list[str]] = defaultdict(list)
        for receipt in lane.of_kind("receipt"):
            receipts[receipt["key"]].append(receipt["id"])
        for key, copies in receipts.items():
            if not verdict.holds(all(lane.under([id]) & lane.exactly(copies) == lane.bit(id) for id in copies)):
                verdict.broken(f"{part} has a receipt for {key} on top of another for that key")


def holds_receipt(evidence: Evidence, call: Call, other: Call) -> bool:
    """Whether the plant of `call` had shown the receipt that `other` got."""
    part, basis = next(iter(other.json["bases"].items()))
    held = evidence.shown.before(call.node, call.life, part, call.sent)
    return not evidence.lanes[part].exactly(basis_ids(basis)) & ~held


def receipts(evidence: Evidence, verdict: Verdict) -> None:
    """What a writer was answered is what the history says, and what it sent."""
    record = evidence.record
    for call in record.answered("orders"):
        named = {step[field] for step in call.body["steps"] for field in ("part", "assembly") if field in step}
        if not verdict.holds(named <= set(call.json["bases"])):
            verdict.broken(f"{call} names no basis for some of its parts")
        for part, basis in call.json["bases"].items():
            entry = evidence.lanes[part].entries.get(basis_ids(basis)[0])
            told = {name: call.json[name] for name in ("order", "verdict", "reason")} | {"key": call.body["key"]}
            if entry and not verdict.holds(all(entry.get(name) == value for name, value in told.items())):
                verdict.broken(f"{call} was told {told}, but the receipt in {part} differs")
    for call in record.answered("patches"):
        if not verdict.holds(len(call.json["ids"]) == len(call.body)):
            verdict.broken(f"{call} got {len(call.json['ids'])} ids for {len(call.body)} patches")
        writer = record.members[call.node]["writer"]
        for patch, id in zip(call.body, call.json["ids"], strict=False):
            entry = evidence.lanes[patch["part"]].entries.get(id)
            fields = {name: value for name, value in patch.items() if name != "attachment"}
            if entry and not verdict.holds(fields.items() <= entry.items() and entry["writer"] == writer):
                verdict.broken(f"{call} sent {patch}, but its id names {entry}")


def expect(evidence: Evidence, verdict: Verdict) -> None:
    """A first step with `expect` is rejected as `changed` exactly if its part has a patch or an effect beyond that basis."""
    for part, lane in evidence.lanes.items():
        changes = lane.exactly(
            id
            for id, entry in lane.entries.items()
            if "source" in entry or (entry["kind"], entry.get("verdict")) == ("receipt", "accepted")
        )
        for receipt in lane.of_kind("receipt"):
            submission = lane.entries.get(receipt["parents"][0])
            if submission and "expect" in (step := submission["steps"][0]) and step["part"] == part:
                heads, expected = lane.under(submission["parents"]), lane.at(step["expect"])
                met = not expected & ~heads and not heads & changes & ~expected
                if not verdict.holds(met == (receipt.get("reason") != "changed")):
                    said = receipt.get("reason") or receipt["verdict"]
                    verdict.broken(
                        f"{receipt['key']} in {part} is {said}, though its `expect` is {'' if met else 'not '}met"
                    )


def copies(evidence: Evidence, verdict: Verdict) -> None:
    """`copies` meets `min_copies`, and counts no plant that is dead or cut off. One that is alone carries on, and says 1."""
    record = evidence.record
    asked: dict[str, set[str]] = defaultdict(set)
    for call in record.calls("orders"):
        asked[call.body["key"]].add(call.node)
    alone = 0
    for call in record.calls("orders"):
        key, least = call.body["key"], call.body.get("min_copies", 1)
        waited = call.answered - call.sent >= KEEPERS_WAIT_S
        if call.code == "too-few-copies" and not verdict.holds(least > 1 or waited):
            verdict.broken(f"{call} was refused for too few copies, within {KEEPERS_WAIT_S} s, and asked for none")
        if call.ok:
            reach = evidence.trouble.in_reach(call.node, evidence.first_sent[key], call.answered)
            most = len(reach if len(asked[key]) == 1 else record.plants)
            alone += most == 1
            if not verdict.holds(least <= call.json["copies"] <= most):
                verdict.broken(f"{call} says {call.json['copies']} copies, where {least} to {most} is possible")
    verdict.notes["orders at a plant that was cut off"] = alone


def keepers(evidence: Evidence, verdict: Verdict) -> None:
    """P1: slow keepers cost an order time, and never copies. Nor does one lost keeper, in a fleet of four or more."""
    record = evidence.record
    spare = 1 if len(record.plants) >= 4 else 0
    for call in record.calls("orders") if record.begin["proxied"] and len(record.plants) > 1 else ():
        if call.ok and call.json["copies"] > 1:
            verdict.cases += 1
        elif (call.ok or call.code == "too-few-copies") and call.answered - call.sent < KEEPERS_WAIT_S:
            troubled = evidence.trouble.around(call.node, call.sent, call.answered)
            if not verdict.holds(call.node in troubled or len(troubled) > spare):
                verdict.broken(f"{call} made do with one copy, with trouble only at {sorted(troubled)}")


def is_a_plants_own(entry: Json, lane: dict[str, Json], recalled: set[str]) -> bool:
    """Whether this order does nothing but name runs of its lane as adopted, or void a gauge that a client recalled."""
    return entry["kind"] == "submission" and all(
        (step["kind"] == "piece" and all(run in lane for run in step["runs"]))
        or (step["kind"] == "void" and "recall" in step and step["gauge"] in recalled)
        for step in entry["steps"]
    )


def halved_moves(evidence: Evidence, part: str, assembly: str) -> set[str]:
    """The clients' orders that moved this part into or out of this assembly, and are marked as a piece in one of the two."""
    halves = set()
    for name in {part, assembly} & evidence.lanes.keys():
        lane = evidence.lanes[name].entries
        steps = [step for entry in lane.values() for step in entry.get("steps", ())]
        installs = {step["id"] for step in steps if step["kind"] == "install" and step["assembly"] == assembly}
        for receipt in (lane.get(run, {}) for step in steps if step["kind"] == "piece" for run in step["runs"]):
            if receipt.get("verdict") == "accepted" and receipt.get("key") in evidence.first_sent:
                for move, outcome in zip(lane[receipt["parents"][0]]["steps"], receipt["outcomes"], strict=False):
                    # A move is also written to the assembly of each install that it replaces.
                    is_here = assembly in (move.get("assembly"), name) or installs & set(outcome.get("replaces", ()))
                    halves |= {receipt["order"]} if "assembly" in move and move["part"] == part and is_here else set()
    return halves


def holds_on_half_moves(evidence: Evidence, assembly: str) -> set[str]:
    """The keys of the plants' holds on this assembly, for each component that has no more of them than halved moves."""
    keys: dict[str, set[str]] = defaultdict(set)
    for entry in evidence.lanes[assembly].entries.values():
        if entry["kind"] == "submission" and entry["key"].startswith("adoption/move/"):
            hold, *rest = entry["steps"]
            named = re.search(r"removed (\S+) here", hold.get("text", ""))
            if named and hold["kind"] == "hold" and not rest:
                keys[named[1]].add(entry["key"])
    due = (holds for part, holds in keys.items() if len(holds) <= len(halved_moves(evidence, part, assembly)))
    return {key for holds in due for key in holds}


def once(evidence: Evidence, verdict: Verdict) -> None:
    """P8: nothing is in the history twice, or without having been sent, and a plant's count is that of its trails."""
    record = evidence.record
    sent = {patch["source"] for call in record.calls("patches") for patch in call.body}
    steps = (step for call in record.calls("orders") for step in call.body["steps"])
    recalled = {step["gauge"] for step in steps if step["kind"] == "recall"}
    seen: set[str] = set()
    for part, lane in evidence.lanes.items():
        marks = {entry["key"] for entry in lane.entries.values() if is_a_plants_own(entry, lane.entries, recalled)}
        marks |= holds_on_half_moves(evidence, part)
        for id, entry in lane.entries.items():
            if entry["kind"] in ("submission", "receipt"):
                if not verdict.holds(entry["key"] in evidence.first_sent or entry["key"] in marks):
                    verdict.broken(f"nobody sent the order {entry['key']} in {part}")
            elif entry["kind"] != "join":
                source = entry.get("source", "")
                if not verdict.holds(source in sent and source not in seen):
                    verdict.broken(f"the patch {source} ({id[:12]}) is in {part} twice, or nobody sent it")
                seen.add(source)
    totals: Counter[str] = Counter()
    for (plant, _), mask in evidence.final_trails.items():
        totals[plant] += mask.bit_count()
    for plant, status in record.last("status").items():
        if plant in record.plants and not verdict.holds(status.json["entries"] == totals[plant]):
            verdict.broken(f"{status} counts {status.json['entries']} entries, and its trails have {totals[plant]}")


def with_seals(evidence: Evidence, part: str) -> int:
    """The entries that the plants surely end with under their writers' own seals. An adopted run comes without."""
    record, adopted_at = evidence.record, evidence.adoptions.at(part)
    mask = -1 if adopted_at == math.inf else 0
    for node in record.members:
        life = len(record.rebirths[node])
        mask |= evidence.written.before(node, life, part)
        mask |= evidence.shown.before(node, life, part, adopted_at) if node in record.plants else 0
    return mask & evidence.final_trails.get((record.plants[0], part), 0)


def certain_forks(evidence: Evidence) -> dict[str, str]:
    """Writers with two branches for sure: a life that wrote before any contact, and patches that it cannot have had.

    A tablet seals before it hears anything, so those first patches go on the end of the chain as it knew it.
    """
    record = evidence.record
    contact: dict[tuple[str, int], float] = defaultdict(lambda: math.inf)
    for sync in record.calls("sync"):
        peer = sync.event["peer"]
        lives = range(
            record.life_at(peer, sync.sent - record.skew_s), record.life_at(peer, sync.answered + record.skew_s) + 1
        )
        for end in [(sync.node, sync.life), *((peer, life) for life in lives)]:
            contact[end] = min(contact[end], sync.sent - record.skew_s)
    kept: dict[str, list[Call]] = defaultdict(list)
    sealed = cache(partial(with_seals, evidence))
    for call in record.answered("patches"):
        if all(not mask & ~sealed(part) for part, mask in evidence.shows(call).items()):
            kept[record.members[call.node]["writer"]].append(call)
    forks = {}
    for writer, calls in kept.items():
        offline = [call for call in calls if not record.members[call.node]["peers"]]
        blind = [call for call in offline if call.answered < contact[call.node, call.life]]
        for call in blind:
            birth = record.rebirths[call.node].get(call.life)
            backups = [
                e["t"]
                for e in record.events["command"]
                if birth and e["verb"] == "backup" and e["node"] == call.node and e["t"] < birth["t"]
            ]
            since = max(backups) if birth and birth["backup_began"] is not None else -math.inf
            for other in calls:
                if other.node == call.node:
                    apart = other.life == call.life - 1 and other.sent > since and not other.json["repeated"]
                else:
                    apart = other in blind and other.life == call.life == 0
                if apart:
                    forks[writer] = f"{call} and {other}"
    return forks


def forks(evidence: Evidence, verdict: Verdict) -> None:
    """Every plant reports each fork, and no writer that had only one life."""
    record = evidence.record
    lives: Counter[str] = Counter()
    for name, member in record.members.items():
        lives[member["writer"]] += 1 + len(record.rebirths[name])
    for call in record.answered("status"):
        for fork in call.json["forks"]:
            if not verdict.holds(lives[fork["writer"]] > 1):
                verdict.broken(f"{call} reports a fork of {fork['name']}, which had one life")
    certain = certain_forks(evidence)
    verdict.notes["certain forks"] = len(certain)
    for plant, status in record.last("status").items():
        for writer, proof in certain.items() if plant in record.plants else ():
            if not verdict.holds(writer in {fork["writer"] for fork in status.json["forks"]}):
                verdict.broken(f"{status} reports no fork, though it has both {proof}")

"""P2 and P4: what a frontier, a history hash and a count of entries stand for."""

import base64
import hashlib
from collections import defaultdict

from check_fresh import Shown
from checking import Judge, place
from lane import Lane, heads
from record import Json


def sendings(judge: Judge) -> dict[str, float]:
    """When each order's key and each shift's name was first sent."""
    calls = sorted(judge.record.of("order") + judge.record.of("record"), key=lambda call: -call["t0"])
    return {call.get("key") or call["name"]: call["t0"] for call in calls}


def newest(lane: Lane, sent: dict[str, float]) -> dict[str, float]:
    """For each entry, when the last of it and its ancestors was sent."""
    times: dict[str, float] = {}
    for line in lane.lines:
        own = sent.get(line.get("key") or line.get("source", "").split("#")[0], 0)
        times[line["id"]] = max([own, *(times.get(parent, 0) for parent in line["parents"])])
    return times


def framed(judge: Judge) -> None:
    """A read at a frontier has all that the frontier's plant had shown by then, and nothing that was sent later."""
    taken, shown, sent, times = defaultdict(list), Shown(judge), sendings(judge), dict[str, dict[str, float]]()
    for call in (it for it in judge.record.of("hash") if it["node"].startswith("plant")):
        taken[call["hash"]].append(call)
    for read in (it for it in judge.record.of("read") if "frontier" in it):
        lane, sources = judge.lanes[read["part"]], taken[read["frontier"]]
        if read.get("problem") == "basis-not-held":
            own = [it for it in sources if (it["node"], it["life"]) == (read["node"], read["life"])]
            is_cut = any(it["t"] < read["t1"] for it in judge.losses.cuts(read["node"]))
            has_given = any(it["t1"] < read["t0"] for it in own) and not is_cut
            judge.demand("P4 frontier", not has_given, f"{place(read)} does not hold a frontier that it gave")
        elif read["code"] in (200, 404):
            ids = heads(read["basis"]) if read["code"] == 200 else []
            if (entries := lane.under(ids)) is None:
                continue
            if lane.part not in times:
                times[lane.part] = newest(lane, sent)
            last = max((times[lane.part][id_] for id_ in ids), default=0)
            for source in sources:
                lacking = shown.before(source["node"], source["life"], lane.part, source["t0"]) & ~entries
                told = f"{place(read)} shows {'less' if lacking else 'more'} than there was at {place(source)}"
                judge.demand("P4 frontier", not lacking and last < source["t1"], told)


def hashes(judge: Judge) -> None:
    for read in judge.record.answered("read"):
        due = hashlib.sha256(b"tl1h" + base64.urlsafe_b64decode(read["basis"] + "==")).hexdigest()
        judge.demand("P2 one hash", read["hash"] == due, f"{place(read)} has a hash that is not its basis's")
    first: dict[str, Json] = {}
    for status in (it for it in judge.record.of("status") if it["ready"]):
        other = first.setdefault(status["history_hash"], status)
        told = f"{place(status)} and {place(other)} have one hash, and count {status['entries']} and {other['entries']}"
        judge.demand("P2 one hash", status["entries"] == other["entries"], told)
    total = sum(map(len, judge.record.trails.values()))
    for status in (it for it in judge.rest["statuses"] if it.get("role") == "plant"):
        told = f"{status['node']} counts {status['entries']} entries, and the trails have {total}"
        judge.demand("P8 once", status["entries"] == total, told)

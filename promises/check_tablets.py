"""What is said of a tablet's work while it is on its way: unsent, stranded, forked, stale or withheld."""

import math
import re
from collections import defaultdict

from check_fresh import is_followed
from checking import Judge, place
from parts import FOLLOWED
from record import Json


def is_served(judge: Judge, call: Json, part: str) -> bool:
    """spec/protocol.md: the part is surely current. A plant has served it on this disk, and it has been on the list since."""
    syncs = (it for it in judge.syncs_of[call["node"], call["life"]] if it["t1"] < call["t0"])
    last = max((it["t0"] for it in syncs if it["dropped"] is not None and part not in it["dropped"]), default=None)
    return last is not None and is_followed(judge, call["node"], part, last, call["t1"])


def is_off_the_list(judge: Judge, call: Json, part: str) -> bool:
    """The part is surely stale. A tablet of a webbed fleet may have been told to follow everything."""
    lists = [it for it in judge.record.of("follow") if it["node"] == call["node"] and it["t0"] < call["t1"]]
    is_known = (
        lists and lists[-1]["t1"] < call["t0"] and judge.losses.life_at(call["node"], lists[-1]["t0"]) == call["life"]
    )
    return bool(is_known and not judge.record.theme["webbed"] and part in (lists[-1]["dropped"] or ()))


def components(judge: Judge) -> None:
    """A tablet shows a component as not held only while that may be stale, and never a stale one as released."""
    for deep in (it for it in judge.record.of("deep") if it["node"].startswith("tablet")):
        for part, held in (it for it in deep["answer"]["parts"].items() if it[0] != deep["part"]):
            if is_served(judge, deep, part):
                judge.demand("stale components", held, f"{place(deep)} does not hold {part}, which a plant has served")
            elif is_off_the_list(judge, deep, part):
                told = f"{place(deep)} counts {part} as released, which is not on its list"
                judge.demand("stale components", not held or held["status"] != "released", told)


def may_be_withheld(judge: Judge, error: Json) -> bool:
    """The part may have joined the tablet's list since a plant last served that list."""
    part, theme = error["part"], judge.record.theme
    if part not in FOLLOWED:
        return bool(theme["budgets"] or theme["archives"] or theme["webbed"] or error["node"] == "tablet-4")
    return not is_served(judge, error, part) and bool(theme["budgets"] or not is_off_the_list(judge, error, part))


def meetings(judge: Judge) -> dict[str, list[tuple[float, float]]]:
    """For each node, the times in which it may have been in touch with another, beside its own links."""
    times = defaultdict(list)
    for call in judge.losses.tries:
        ends = (call, call | {"node": call["peer"]})
        until = call["t1"] if call["code"] == 200 else max(judge.losses.left_by(it | {"code": 0}) for it in ends)
        for end in ends:
            times[end["node"]].append((call["t0"], until))
    return times


def linked(judge: Judge) -> set[str]:
    return {name for it in judge.record.of("start") if it["peers"] for name in (it["node"], *it["peers"])}


def offline(judge: Judge) -> None:
    """P1: a tablet counts each new patch and photo as unsent until it has met another node."""
    met, is_linked, written = meetings(judge), linked(judge), defaultdict(list)
    for shift in (it for it in judge.record.answered("record") if not it.get("again")):
        written[shift["node"], shift["life"]].append(shift)
    for status in (it for it in judge.record.of("unsent") if it["node"] not in is_linked):
        last = max((until for since, until in met[status["node"]] if since < status["t1"]), default=0)
        new = (it for it in written[status["node"], status["life"]] if last < it["t0"] and it["t1"] < status["t0"])
        if least := sum(1 + ("photo" in patch) for shift in new for patch in shift["patches"]):
            told = f"{place(status)} says {status['unsent']}, though {least} patches and photos are new"
            judge.demand("P1 unsent", status["unsent"] >= least, told)


def stranded(judge: Judge) -> None:
    """P1: a suffix is stranded only if its writer has lost a disk, and stays so only if no lasting disk had its cause."""
    losses = judge.losses
    harms = losses.lost + losses.of("clone") + losses.of("revoke") + losses.of("retire")
    ends = [it | {"t1": math.inf} for it in judge.rest["statuses"] + judge.record.of("operator")]
    for status in judge.record.of("status") + ends:
        for suffix in status.get("stranded") or []:
            has_lost = any(
                it["node"].removesuffix("-clone") == suffix["writer"] and it["t"] < status["t1"] for it in harms
            )
            judge.demand("stranded", has_lost, f"a suffix is given up, though its writer has lost no disk: {suffix}")
    for status in ends:
        judge.cases["stranded"] += 1
        for suffix in status.get("stranded") or []:
            if named := re.fullmatch(r'entry (\w+) at height \d+ of part "(.*)"', suffix["missing"]):
                lasting = [id_ for it in judge.finals("tablet") for id_ in it["ids"].get(named[2], [])]
                lasting += judge.lanes[named[2]].index if "role" in status else []
                is_there = any(id_.startswith(named[1]) for id_ in lasting)
                judge.demand("stranded", not is_there, f"a suffix is given up, though its cause has lasted: {suffix}")


def certain_forks(judge: Judge) -> set[str]:
    """The tablets whose new disk wrote before it met anyone, while the old one had written what the new one lacked.

    A tablet seals before it hears anything, so those first patches go on the end of the chain as it knew it.
    """
    met, is_linked, kept, forked = meetings(judge), linked(judge), defaultdict(list), set()
    for shift in (it for it in judge.record.answered("record") if it["name"] not in judge.saved_again):
        lines = judge.lines_of(shift)
        if all(line and not judge.lanes[line["part"]].is_piece(line["id"]) for line in lines):
            kept[shift["node"], shift["life"]].append(shift)
    for loss in (it for it in judge.losses.lost if it["node"].startswith("tablet") and it["node"] not in is_linked):
        node, life = loss["node"], loss["lost_life"]
        first_met = min((since for since, until in met[node] if loss["t"] < until), default=math.inf)
        is_blind = any(shift["t1"] < first_met for shift in kept[node, life + 1])
        forked |= {node} if is_blind and any(it["t0"] > loss.get("kept_until", 0) for it in kept[node, life]) else set()
    return {name.removesuffix("-clone") for name in forked}  # A clone writes under its origin's name.

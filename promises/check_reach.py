"""What a plant does without the others must have a cause among the faults, and so must each wait at a start."""

import math
import re
from collections import defaultdict

from check_fresh import needs_touch
from checking import Judge, place
from reach import RELINK_S
from record import Json

KEEPERS_WAIT_S = 29  # An order waits 30 s for its keepers.
SILENT_LINK_S = {"plant": 6.5, "tablet": 20.5}
READY_S = 10  # The target for recovery after a crash.
NOTICED_S = 0.5  # Plants that stop within this time of each other stop together.
MET_S = 5  # A plant that starts has dialled the others and fetched their ticks within this time.


def copies(judge: Judge) -> None:
    """`copies` counts no plant that is dead, out of reach or unable to sync. Slow keepers cost time, and never copies."""
    reach, tries = judge.reach, defaultdict(list)
    for order in judge.record.of("order"):
        tries[order["key"]].append(order)
    for order in judge.record.of("order"):
        node, said = order["node"], order["answer"] and order["answer"]["copies"]
        if said and all(it["node"] == node for it in tries[order["key"]]):
            since = min(it["t0"] for it in tries[order["key"]])
            hung = {span.node for span in reach.hung if span.since < since and order["t1"] < span.until}
            able = reach.in_reach(node, since, order["t1"]) - hung
            judge.demand("copies", said <= len(able), f"{place(order)} says {said} copies, and could reach {able}")
            judge.demand("a hung disk answers nothing", node not in hung, f"{place(order)} has a receipt")
        is_alone = said == 1 or order.get("problem") == "too-few-copies" and order.get("min_copies") == 2
        if is_alone and order["t1"] - order["t0"] < KEEPERS_WAIT_S and reach.is_plain(order["t0"], order["t1"]):
            troubled, spare = reach.around(node, order["t0"], order["t1"]), len(reach.plants(order["t0"])) >= 4
            told = f"{place(order)} made do with one copy, with trouble only at {sorted(troubled)}"
            judge.demand("keepers", node in troubled or len(troubled) > spare, told)
        elif said:
            judge.cases["keepers"] += said > 1


def doubted_until(judge: Judge, loss: Json) -> float:
    """Until the plant has said that its doubt is over and the others can have heard that, or a barrier has proved as much."""
    own = (it for it in judge.record.of("status") if it["node"] == loss["node"] and it["life"] > loss["lost_life"])
    said = (it["t1"] + RELINK_S for it in own if it["ready"] and it["counts"] and not it["counting_problem"])
    return float(min([judge.losses.spread_by(loss["t"]), *said]))


def touch(judge: Judge) -> None:
    """Only a release without `allow_stale` waits for touch, and it is refused only with half of the plants in trouble."""
    for order in judge.record.of("order"):
        if order["answer"] and order["answer"]["waited_for_touch"]:
            judge.demand("P9 out-of-touch", needs_touch(order), f"{place(order)} waited for touch")
        if order.get("problem") == "out-of-touch" and judge.reach.is_plain(order["t0"], order["t1"]):
            troubled = judge.reach.around(order["node"], order["t0"], order["t1"])
            # A plant that has lost its disk helps no release until a majority, or an operator, has ended its doubt.
            lost = (it for it in judge.losses.lost if it["node"].startswith("plant") and it["t"] < order["t1"])
            troubled |= {it["node"] for it in lost if order["t0"] < doubted_until(judge, it)}
            has_cause = order["node"] in troubled or 2 * len(troubled) >= len(judge.reach.plants(order["t0"]))
            judge.demand("P9 out-of-touch", has_cause, f"{place(order)} was refused, with trouble only at {troubled}")


def behind(judge: Judge) -> None:
    """A plant calls no peer level that has been dead, paused or cut off for longer than a silent link to it lasts."""
    reach = judge.reach
    clones = {it["node"] for it in judge.losses.of("clone")}  # The other one goes by the same name.
    for status in judge.record.of("status") if not judge.record.theme["hosts"] else []:
        for role, silent_s in SILENT_LINK_S.items():
            node, since, until = status["node"], status["t0"] - silent_s, status["t1"]
            lasting = (span for span in reach.paused if span.since < since and until < span.until)
            away = {span.node for span in lasting if is_still_paused(judge, span.node, span.since, until)}
            away |= reach.plants(since) - reach.in_reach(node, since, until)
            # A plant that was itself paused has yet to find out.
            if not any(span.node == node and since < span.until < until + 1 for span in reach.paused):
                for peer in (name for name in away - clones if name.startswith(role)):
                    told = f"{place(status)} calls {peer} level, which has been away for {silent_s} s"
                    judge.demand("behind", peer not in status["level"], told)


def is_still_paused(judge: Judge, node: str, since: float, until: float) -> bool:
    """A blackout may end a paused process, and the next may start before the heal."""
    return until < judge.reach.next_start(node, since)


def could_answer(judge: Judge, plant: str, life: int, time: float, asked: frozenset[tuple[str, int]]) -> bool:
    """This life has a disk that could answer, was started alone, or could by then have heard a plant that could answer."""
    losses, asked = judge.losses, asked | {(plant, life)}
    if not (loss := losses.began_with(plant, life)) or loss["fault"] == "wide":
        return True
    if "kept_life" in loss and could_answer(judge, plant, loss["kept_life"], loss["kept_until"], asked):
        return True
    starts = [it for it in judge.record.of("start") if it["node"] == plant and loss["t"] < it["t"] < time]
    if not starts or any(it["is_alone"] for it in starts):
        return bool(starts)
    for other in judge.reach.in_reach(plant, starts[0]["t"], time) - {plant}:
        for its_life in range(losses.life_at(other, starts[0]["t"]), losses.life_at(other, time) + 1):
            ended = (losses.began_with(other, its_life + 1) or {"t": math.inf})["t"]
            if (other, its_life) not in asked and could_answer(judge, other, its_life, min(time, ended), asked):
                return True
    return False


def empty(judge: Judge) -> None:
    """P8: a wiped plant answers only after it could hear one that has kept its disk, or if it was started alone."""
    for loss in (it for it in judge.losses.lost if it["node"].startswith("plant")):
        plant, life = loss["node"], loss["lost_life"] + 1
        if first := min((it["t1"] for it in judge.reach.served[plant] if it["life"] == life), default=None):
            is_due = could_answer(judge, plant, life, first, frozenset())
            judge.demand(
                "P8 empty", is_due, f"{plant} answered at t={first:.2f}, before it could hear a plant with a disk"
            )


def must_wait(judge: Judge, status: Json, dead: str) -> bool:
    """The cases of the guarantees in which a plant has to wait for one that is dead."""
    reach, plant, plants = judge.reach, status["node"], judge.reach.plants(status["t0"])
    last_ready = max((it["t0"] for it in reach.served[plant] if it["t0"] < status["t0"]), default=-math.inf)
    lost = {it["node"] for it in judge.losses.lost if last_ready - READY_S < it["t"] < status["t1"]} & plants
    if lost - {dead, plant}:
        return True
    # A keeper that has started since it last met this plant ready may have an old disk, and the dead one is the spare.
    started = {it["node"] for it in judge.record.of("start") if last_ready - MET_S < it["t"] < status["t1"]}
    named = re.search(rf"keeper {re.escape(dead)}, since (.+) restarted too", status["waiting_for"] or "")
    if named and len(plants) > 3 and set(named[1].split(", ")) <= started & plants - {dead, plant}:
        return True
    stops = (span.since for span in reach.dead + reach.paused if span.node == dead)
    return len(plants) == 3 and (plant in lost or any(last_ready - NOTICED_S < time < status["t0"] for time in stops))


def restarts(judge: Judge) -> None:
    """P8: ten seconds after its last fault, a plant is ready, also beside one plant that is in trouble."""
    reach, losses = judge.reach, judge.losses
    for status in judge.record.of("status"):
        since, until = status["t0"] - READY_S, status["t1"]
        troubled = {span.node for span in reach.harms if span.since < until and since < span.until}
        is_cut = any(it.pairs and it.since < until and since < it.until for it in reach.cuts + reach.delays)
        is_cut = is_cut or any(it["t"] < until and since < it["until"] for it in losses.of("narrow"))
        is_free = not is_cut and len(troubled) <= 1 and status["node"] not in troubled and reach.is_plain(since, until)
        if is_free and len(reach.plants(since)) > 2 and not losses.archive_faults({"t0": since, "t1": until}):
            is_due = status["ready"] or any(must_wait(judge, status, dead) for dead in troubled)
            is_due = is_due or any(since < it["until"] and it["t"] < until for it in losses.of("disaster"))
            told = f"{place(status)} is {status['waiting_for']}, after {READY_S} s with trouble only at {troubled}"
            judge.demand("dead neighbour", is_due, told)

"""P1: an entry that a node showed is in the final history. If it is not, someone wrote it, and all its copies are gone."""

from collections import defaultdict
from collections.abc import Iterator

from check_fresh import Shown, is_followed
from checking import WRITES_NOTHING, Judge, parts_of, place
from lane import heads
from parts import BUSY, SHARED, SHOP
from record import Json

CAUSES = {"scrapped": "scrapped", "contested": "contests", "held": "holds", "nonconforming": "open_findings"}


def bases(judge: Judge) -> Iterator[tuple[Json, str, str]]:
    """Each call that showed a basis, with the part and that basis."""
    for read in judge.record.answered("read"):
        yield read, read["part"], read["basis"]
    for deep in judge.record.of("deep"):
        yield from ((deep, part, held["basis"]) for part, held in deep["answer"]["parts"].items() if held)
    for page in judge.record.of("changes"):
        yield from ((page, it["part"], it["basis"]) for it in page["changes"] if it["part"] in SHOP)


def untold(judge: Judge) -> dict[str, list[float]]:
    """For each part, the start of each call that got no ids, and whose node then lost what it may have written."""
    record, losses, starts = judge.record, judge.losses, defaultdict(list)
    for order in record.of("order"):
        may_write = not order["answer"] and order.get("problem") not in WRITES_NOTHING
        # A hold stays in the queue after its call has hung up, so it may miss one barrier.
        if may_write and losses.shown(order | {"t1": losses.spread_by(order["t1"])}):
            for part in parts_of(order):
                starts[part].append(order["t0"])
    patches = {shift["name"]: shift["patches"] for shift in record.of("record")}
    repeats = [it | {"patches": patches[it["name"]]} for it in record.of("repeat") if it["life"] != it["first_life"]]
    for call in record.of("record") + record.of("equal") + repeats:
        if not call.get("ids") and losses.shown(call | {"t1": losses.spread_by(call["t1"])}):
            for part in {patch["part"] for patch in call["patches"]}:
                starts[part].append(call["t0"])
    return starts


def may_be_a_plants_own(judge: Judge, call: Json, part: str) -> bool:
    """Plants write voids, holds and pieces by themselves. On the plain parts, that takes an adoption or a revocation."""
    losses = judge.losses
    is_lost = any(it["node"].startswith("plant") and it["t"] < losses.spread_by(call["t1"]) for it in losses.lost)
    has_revoked = any(fault["began"] < call["t1"] for fault in losses.of("revoke"))
    return is_lost and bool(part not in BUSY + SHARED or has_revoked or (call.get("shows") or {}).get("pieces"))


def has_its_own_status(shows: Json) -> bool:
    """All that can be judged of a reading without its entries."""
    worst = [status for status, field in CAUSES.items() if shows[field]][:1]
    of_a_release = ["escape"] if worst else ["escape", "released"]
    return shows["status"] in (worst or ["in-work"]) + of_a_release * bool(shows["releases"])


def shown(judge: Judge) -> None:
    gone: dict[str, dict[str, Json]] = defaultdict(dict)
    for call, part, basis in sorted(bases(judge), key=lambda it: it[0]["t1"]):
        lacking = [head for head in heads(basis) if head not in judge.lanes[part].index]
        if shows := call.get("shows"):
            judge.demand("P4 basis", has_its_own_status(shows), f"{place(call)} belies its own fields")
        if not lacking or not judge.losses.handed_on(call, judge.record.answered("sync")):
            judge.demand("P1 shown", not lacking, f"{place(call)} showed an entry of {part} that no plant ends with")
            continue
        judge.notes["readings with a head that was later destroyed"] += 1
        gone[part] = {head: call for head in lacking if head not in judge.acknowledged} | gone[part]
    starts = untold(judge)
    for part, firsts in gone.items():
        calls = (call for call in firsts.values() if not may_be_a_plants_own(judge, call, part))
        for count, call in enumerate(sorted(calls, key=lambda call: call["t1"]), 1):
            is_written = count <= sum(start < call["t1"] for start in starts[part])
            judge.demand("P1 shown", is_written, f"{place(call)} showed an entry of {part} that nobody wrote")


def shrinking(judge: Judge) -> None:
    """If a reading has a head that was later destroyed, only its count can show that it lacks what its node had shown."""
    earlier = Shown(judge)
    for read in (it for it in judge.record.answered("read") if it["latest"] and it["shows"]):
        node, part = read["node"], read["part"]
        may_let_go = (
            node.startswith("tablet")
            and judge.record.theme["budgets"]
            and not is_followed(judge, node, part, 0, read["t1"])
        )
        if judge.lanes[part].under(heads(read["basis"])) is None and not may_let_go:
            count = earlier.before(node, read["life"], part, read["t0"]).bit_count()
            judge.demand(
                "P1 durable", read["shows"]["entries"] > count, f"{place(read)} has no more than {count} entries"
            )

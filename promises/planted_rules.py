"""Violations on each side of the rules for stand-ins, backups, founding, struck values, exports, repeats and the laws' number."""

from collections.abc import Callable, Iterator

from check_fresh import CHANGES, is_release, needs_touch, settled
from check_struck import PLANTS_OWN, is_owed
from checking import Judge
from lane import is_stand_in
from laws import State
from parts import SHARED, SHOP, STRUCK, UNFINALISED_LAWS
from planted_excuses import UNWRITTEN, lose_disk_after
from record import Json, Record

LATE = 1e10  # Long after the run.
EMPTY_STORE = "it has an empty store in place of a lost one, and has not caught up"


def first(record: Record, kind: str, test: Callable[[Json], object] = bool) -> Json:
    return next(event for event in record.of(kind) if test(event))


def latest_read(record: Record) -> Json:
    return first(record, "read", lambda it: it["code"] == 200 and it["latest"])


def stand_in(record: Record, is_finding: bool) -> tuple[Json, Json]:
    """A `refused-value` flag on a part with a plan, and the first reading of that part's final history."""
    judge = Judge(record)
    return next(
        (flag, read)
        for read in record.answered("read")
        if read["part"].startswith(STRUCK) and read["shows"] and (state := judge.state(read["part"], read["basis"]))
        for flag in state.patches["flag"]
        if is_stand_in(flag) and flag["code"] == "refused-value" and not state.patches["correct"]
        if state.revisions and (flag["id"] in state.open_findings) == is_finding
    )


def restate(**fields: object) -> Callable[[Record], None]:
    """A flag that the nodes rightly took for no finding becomes one that they should have shown."""
    return lambda record: stand_in(record, is_finding=False)[0].update(fields)


def show_a_passing_stand_in(record: Record) -> None:
    flag, read = stand_in(record, is_finding=False)
    read["shows"]["open_findings"].append(flag["id"][:12])


def back_up(record: Record, node: str, fault: str | None, has_caught_up: bool = False, **outcome: object) -> None:
    """By default the backup is refused for an empty store."""
    life = Judge(record).losses.life_at(node, LATE)
    if fault:
        lose_disk_after(record, {"node": node, "life": life, "t1": LATE}, fault=fault)
    if has_caught_up:
        stamp = {"node": node, "life": life + 1, "t0": LATE + 1, "t1": LATE + 1}
        record.events["sync"].append(first(record, "sync", lambda it: it["answer"] and "plant" in it["peer"]) | stamp)
        record.events["read"].append(latest_read(record) | stamp)
    told = {"verb": "backup", "node": node, "began": LATE + 2, "t": LATE + 3, "exit": 1, "said": EMPTY_STORE}
    record.events["command"].append(told | outcome)


def go_by_laws_5(record: Record, role: str, is_wiped: bool, has_synced: bool = False) -> None:
    node = f"{role}-1"
    life = Judge(record).losses.life_at(node, LATE) + 1 if is_wiped else 0
    back_up(record, node, "wipe" if is_wiped else None)
    stamp = {"node": node, "life": life, "t0": LATE + 1, "t1": LATE + 1}
    if has_synced:
        record.events["sync"].append(first(record, "sync", lambda it: it["answer"] and "plant" in it["peer"]) | stamp)
    read = latest_read(record)
    record.events["read"].append(read | stamp | {"t0": LATE + 2 if is_wiped else 0, "laws": UNFINALISED_LAWS})


def force_beside_a_majority(record: Record) -> None:
    """One plant fewer than half has lost its disk."""
    record.events["fault"] = [it for it in record.of("fault") if it["fault"] not in ("clone", "retire")]
    record.events["barrier"].append({"held": True, "whole": True, "healed": LATE, "t0": LATE, "t1": LATE})
    plants = Judge(record).finals("plant")
    for plant in plants[: (len(plants) - 1) // 2]:
        lose_disk_after(record, plant | {"life": 99, "t1": LATE + 1})
    record.events["command"].append({"verb": "found --force", "t": LATE + 2})


def drop_from_a_list(record: Record) -> None:
    judge = Judge(record)
    status = first(record, "status", lambda it: it.get("counts") and not it["counting_problem"])
    status["counted_plants"].remove(next(iter(settled(judge, status, status["t0"], *CHANGES))))


def split_off(record: Record, order: Json, others: Callable[[int], int]) -> list[str]:
    """During the order, its plant can reach only so many of the other plants."""
    rest = [it["node"] for it in Judge(record).finals("plant") if it["node"] != order["node"]]
    side = [order["node"], *rest[: others(len(rest) + 1)]]
    record.events["fault"] = [it for it in record.of("fault") if it["fault"] not in CHANGES]
    split = {"fault": "split", "t": order["t0"] - 0.01, "until": order["t1"] + 0.01, "side": side}
    record.events["fault"].append(split | {"rest": [name for name in rest if name not in side]})
    return side


def release_with_a_wiped_plant(record: Record) -> None:
    decided = reversed([order for order, _, _ in Judge(record).decided()])
    order = next(it for it in decided if needs_touch(it))
    side = split_off(record, order, lambda count: count // 2)
    lose_disk_after(record, {"node": side[-1], "life": 99, "t1": order["t0"] - 0.005})


def be_sure_among_half(record: Record) -> None:
    repeats = (it for it in reversed(record.answered("order")) if it["retry"] and needs_touch(it) and is_release(it))
    split_off(record, next(it for it in repeats if not it["answer"].get("undone")), lambda count: count // 2 - 1)


def repeat(record: Record, is_released: bool) -> Json:
    calls = (it for it in record.of("repeated-release") if it["part"] in SHARED and not it["answer"].get("unsure"))
    answer: Json = next(it for it in calls if (it["status"] == "released") == is_released)["answer"]
    return answer


def struck_states(record: Record) -> Iterator[State]:
    return (state for part, state in Judge(record).last.items() if part.startswith(STRUCK))


def restate_loads(record: Record, number: int, old: int) -> None:
    """The values whose loads state `old` state `number` instead."""
    next(struck_states(record))
    lines = (line for part, trail in record.trails.items() if part.startswith(STRUCK) for line in trail)
    for line in (line for line in lines if "seen" in line):
        line["seen"] = [f"{'f6' * 25}{number:014x}" if it == f"{'f6' * 25}{old:014x}" else it for it in line["seen"]]


def forget_struck_holds(record: Record) -> None:
    next(struck_states(record))
    for line in (line for part, trail in record.trails.items() if part.startswith(STRUCK) for line in trail):
        line |= {"verdict": "rejected"} if line["kind"] == "receipt" and line["key"].startswith(PLANTS_OWN) else {}


def release_over_a_failing_copy(record: Record) -> None:
    """The plant has shown a failure, and the release builds only on a copy of it that passes."""
    order, lane, n = next(
        it for it in Judge(record).decided() if it[1].part in SHOP and is_release(it[0]) and not it[0]["retry"]
    )
    passed = State(lane, lane.pasts[n]).counting[0]
    lane.lines.append(passed | {"id": "77" * 32, "verdict": "fail"})
    shown = {"node": order["node"], "life": order["life"], "part": lane.part, "basis": UNWRITTEN}
    record.events["read"].append(latest_read(record) | shown | {"t0": 0, "t1": order["t0"] - 1e-3})


def lift_as_a_plant(record: Record) -> None:
    """Only a person's lift clears the values."""
    next(struck_states(record))
    for line in (line for part, trail in record.trails.items() if part.startswith(STRUCK) for line in trail):
        line |= {"key": PLANTS_OWN} if "key" in line else {}


def forget_the_plants_lifts(record: Record) -> None:
    lifts = (lift for state in struck_states(record) for lift in state.of["lift"] if lift["key"].startswith(PLANTS_OWN))
    next(lifts)["out"]["hold"] = "0"


def export_before_the_hold(record: Record) -> None:
    judge = Judge(record)
    part, basis = next(
        (part, it["answer"]["bases"][part])
        for it in record.answered("order")
        for part in it["answer"]["bases"]
        if part.startswith(STRUCK) and (state := judge.state(part, it["answer"]["bases"][part]))
        if state.status == "released" and is_owed(state)
    )
    record.events["export"].append(record.of("export")[0] | {"part": part, "basis": basis})


def export_before_a_recall(record: Record, kind: str) -> None:
    """Just after each such recall's answer, its plant exports each part as that was at its last release."""
    bases: dict[str, str] = {}
    exports = []
    for order in sorted(record.answered("order"), key=lambda it: it["t1"]):
        if is_release(order):
            bases |= order["answer"]["bases"]
        elif order["steps"][0]["kind"] == "recall" and kind in order["steps"][0]:
            stamp = {"node": order["node"], "life": order["life"], "t0": order["t1"] + 1e-3, "t1": order["t1"] + 2e-3}
            exports += [stamp | {"part": part, "basis": basis} for part, basis in bases.items()]
    next(iter(exports))
    record.events["export"] += exports


# Each name is that of a check, and then what is special about this violation.
BESIDE_RULES: dict[str, Callable[[Record], object]] = {
    "P4 basis: a passing stand-in": show_a_passing_stand_in,
    "P4 basis: a stand-in that its plan fails": restate(text="11.001 is its value"),
    "P4 basis: a stand-in with no value": restate(text="+10 is no decimal of a reading"),
    "P4 basis: a stand-in for a failure": restate(code="refused-file"),
    "P4 basis: a flag of schema 4": restate(schema=4),
    "P1 durable: a failing copy of a pass": release_over_a_failing_copy,
    "commands: no backup with the first disk": lambda r: back_up(r, "tablet-bulk", None),
    "commands: no backup of a restored tablet": lambda r: back_up(r, "tablet-1", "restore-backup"),
    "commands: no backup after a sync": lambda r: back_up(r, "tablet-1", "wipe", has_caught_up=True),
    "commands: no backup of a ready plant": lambda r: back_up(r, "plant-1", "wipe", has_caught_up=True),
    "commands: another refusal of a backup": lambda r: back_up(r, "tablet-1", "wipe", said="the disk failed"),
    "commands: a backup of an empty store": lambda r: back_up(r, "tablet-1", "wipe", exit=0, said="", is_bare=True),
    "laws 6": lambda r: go_by_laws_5(r, "tablet", is_wiped=False),
    "laws 6: a wiped tablet that has synced": lambda r: go_by_laws_5(r, "tablet", is_wiped=True, has_synced=True),
    "laws 6: a wiped plant": lambda r: go_by_laws_5(r, "plant", is_wiped=True),
    "only found founds": lambda r: first(r, "unfounded").update(counting=["plant-0"]),
    "only found founds: a release": lambda r: first(r, "unfounded").update(release=200),
    "founds once": lambda r: first(r, "found", lambda it: not it["is_first"]).update(answer={"founded": True}),
    "founds once: a plant is left out": lambda r: first(r, "found")["answer"]["plants"].pop(),
    "errors have a cause: found is forbidden": lambda r: first(r, "error").update(
        node="tablet-bulk", path="/v1/found", problem="forbidden"
    ),
    "force is for a disaster": force_beside_a_majority,
    "a majority changes": drop_from_a_list,
    "a majority changes: with a plant in doubt": lambda r: first(r, "retire-in-doubt").update(exit=0),
    "P9 no help in doubt": release_with_a_wiped_plant,
    "struck stops releases": lambda r: restate_loads(r, number=1, old=4),
    "struck stops releases: a plant's lift": lift_as_a_plant,
    "struck held": forget_struck_holds,
    "struck spares the rest": lambda r: restate_loads(r, number=0, old=1),
    "struck spares the rest: a retest": forget_the_plants_lifts,
    "struck exports": export_before_the_hold,
    "recall exports": lambda r: export_before_a_recall(r, "gauge"),
    "recall exports: a lot": lambda r: export_before_a_recall(r, "having"),
    "undone": lambda r: repeat(r, is_released=False).pop("undone"),
    "undone: it still holds": lambda r: repeat(r, is_released=True).update(undone=["it now reads held"]),
    "unsure": be_sure_among_half,
}

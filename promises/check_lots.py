"""spec/recalls.md: a lot's recall holds exactly its parts and stops their release, and a dry run writes nothing."""

import math
from collections import defaultdict

from check_fresh import is_release, sights
from checking import Judge, place
from laws import State, label, renewals
from parts import RECALLS, STAMPED
from record import Json

IN_LOTS = ("LOT/", STAMPED)  # The parts with one person's stamps are recalled like a lot.


def is_of(state: State | None, having: Json) -> bool:
    return bool(state and all(state.has_field(name, text) for name, text in having.items()))


def holds_of(state: State, having: Json) -> set[str]:
    return {hold["recall"] for hold in state.of["hold"] if hold.get("having") == having}


def lifted(state: State) -> set[str]:
    return {lift["out"]["hold"] for lift in state.of["lift"]}


def releases(judge: Judge) -> None:
    """A part is of the lot by what its receipt built on, and by all else that its plant had shown of it."""
    shown, first_end = defaultdict(list), defaultdict[str, float](lambda: math.inf)
    for order in judge.record.of("order"):
        if (step := order["steps"][0])["kind"] == "end-recall" and "having" in step:
            first_end[label(step["having"])] = min(first_end[label(step["having"])], order["t0"])
    for lane, call, entries in sights(judge):
        shown[call["node"], call["life"], lane.part].append((call["t1"], entries))

    def known(order: Json, part: str, entries: int = 0) -> int:
        for time, more in shown[order["node"], order["life"], part]:
            entries |= more if time < order["t0"] else 0
        return entries

    for order, own, n in judge.releases:
        if order["steps"][-1] != {"kind": "release", "part": own.part} or not own.part.startswith(IN_LOTS):
            continue
        below = [judge.state(it["part"], it["basis"]) for it in own.lines[n]["named"]]
        read = [(own, own.pasts[n]), *((state.lane, state.entries) for state in below if state)]
        states = [State(lane, known(order, lane.part, entries)) for lane, entries in read]
        for step in judge.lanes[RECALLS].effects(known(order, RECALLS)):
            if step["kind"] == "recall" and "having" in step and order["t1"] < first_end[label(step["having"])]:
                for state in (it for it in states if is_of(it, step["having"]) and step["id"] not in lifted(it)):
                    told = f"{place(order)} was accepted, though {state.lane.part} is of {step['having']}"
                    judge.demand("lot stops releases", not is_release(order), told)


def holds(judge: Judge) -> None:
    for applied in judge.record.of("lot-applied"):
        for part, (before, after) in applied["bases"].items():
            if is_of(judge.state(part, before), applied["having"]) and (late := judge.state(part, after)):
                judge.demand("lot applied", holds_of(late, applied["having"]), f"{part} at {applied['node']} is free")
    effects = judge.lanes[RECALLS].effects(judge.lanes[RECALLS].all)
    effects = [step for step in effects if "having" in step]
    begun = {it.get("recall", it["id"]): it["having"] for it in effects if it["kind"] != "end-recall"}
    begun |= {it["id"]: it["having"] for it in renewals(effects)}
    ended = {id_ for step in effects for id_ in step["out"].get("recalls", [])}
    ended |= {step["recall"] for step in effects if "ended" in step}
    # spec/laws.md: before a release, the steps of that very order count too, though it is then rejected.
    releasing = (order["steps"] for order in judge.record.of("order") if order["steps"][-1]["kind"] == "release")
    stated = {step["part"]: step["fields"] for steps in releasing for step in steps if "fields" in step}
    for part, state in (item for item in judge.last.items() if item[0] != RECALLS):
        for hold in (hold for hold in state.of["hold"] if "recall" in hold):
            is_covered = is_of(state, hold["having"]) or stated.get(part) == hold["having"]
            is_due = is_covered and begun.get(hold["recall"]) == hold["having"]
            is_due = is_due and (hold["recall"] not in ended or hold["recall"] not in state.holds)
            judge.demand("lot spares the rest", is_due, f"{part} is held for {hold['having']}")
        for id_, having in begun.items() if part.startswith(IN_LOTS) else []:
            if id_ not in ended and is_of(state, having):
                judge.demand("lot held", id_ in state.holds or id_ in lifted(state), f"{part} of {having} ends free")


def dry_runs(judge: Judge) -> None:
    if not judge.record.of("dry") + judge.record.of("glance"):
        return
    lines = (line for trail in judge.record.trails.values() for line in trail)
    left = [it["part"] for it in lines if it.get("by") == "dry" or it.get("key", "").startswith("dry-")]
    judge.demand("a dry run writes nothing", not left, f"dry runs wrote to {left[:5]}")
    for dry in judge.record.of("dry"):
        states = {part: judge.state(part, basis) for part, basis in dry["bases"].items()}
        due = {part for part, state in states.items() if is_of(state, dry["having"])}
        changed = {it["part"] for it in dry["changes"] if it["from"] and it["to"] in ("held", "escape")}
        is_right = due <= changed <= {f"LOT/{dry['having']['heat']}/{n}" for n in range(2, 10)}
        judge.demand("a dry run is true", is_right, f"{place(dry)} would hold {sorted(changed)}, not {sorted(due)}")

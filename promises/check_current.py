"""Answers that must speak for now: an export during a recall, and a repeated release."""

import math
from collections import defaultdict

from check_fresh import is_release, may_count, needs_touch, sights
from check_lots import is_of, lifted
from check_orders import relying
from checking import Judge, place
from laws import WORST_FIRST, State, label
from parts import RECALLS, SHOP
from record import Json


def suspect(step: Json) -> str:
    return step.get("gauge") or label(step["having"])


def status_under(judge: Judge, state: State, recall: Json, first_end: float) -> str:
    """The status that the part would have with this recall written into it."""
    if "gauge" in recall:
        ids = [m["id"] for m in relying(judge, state, recall["gauge"], first_end)]
        return State(state.lane, state.entries, [{"kind": "void", "measurements": ids}]).status if ids else state.status
    return "held" if is_of(state, recall["having"]) and recall["id"] not in lifted(state) else state.status


def exports(judge: Judge) -> None:
    """spec/recalls.md: an export reads no better than the recalls that its plant had answered or shown."""
    lane, first_end = judge.lanes[RECALLS], defaultdict[str, float](lambda: math.inf)
    for order in judge.record.of("order"):
        if (step := order["steps"][0])["kind"] == "end-recall":
            first_end[suspect(step)] = min(first_end[suspect(step)], order["t0"] - 0.2)
    shown = defaultdict(list)
    for _, call, entries in (sight for sight in sights(judge) if sight[0] is lane):
        shown[call["node"], call["life"]].append((call["t1"], entries))
    for export in (it for it in judge.record.of("export") if it["node"].startswith("plant") and it["basis"]):
        known, state = 0, judge.state(export["part"], export["basis"])
        for time, entries in shown[export["node"], export["life"]]:
            known |= entries if time < export["t0"] else 0
        for recall in (step for step in lane.effects(known) if step["kind"] == "recall"):
            end = first_end[suspect(recall)]
            if state and ("gauge" in recall or export["t1"] < end):
                due = status_under(judge, state, recall, end)
                told = f"{place(export)} reads {state.status}, and {due} with the recall of {suspect(recall)}"
                judge.demand("recall exports", WORST_FIRST.index(state.status) <= WORST_FIRST.index(due), told)


def repeated_releases(judge: Judge) -> None:
    """spec/api.md: a repeat has `undone` exactly if its release no longer holds, or its plant cannot tell."""
    for call in judge.record.of("repeated-release"):
        undone, told = call["answer"].get("undone"), f"{place(call)} reads {call['status']}, and got {call['answer']}"
        # A shop's part may also be undone by a component or a recall.
        may_be_undone = call["answer"].get("unsure") or call["part"] in SHOP or "cannot read yet" in str(undone)
        judge.demand("undone", undone if call["status"] != "released" else not undone or may_be_undone, told)
    splits = [fault for fault in judge.losses.faults if "side" in fault]
    for order in judge.record.answered("order"):
        if order["retry"] and needs_touch(order) and is_release(order):
            for split in (split for split in splits if split["t"] < order["t0"] and order["t1"] < split["until"]):
                heard, plants = may_count(judge, order, split)
                is_right = 2 * len(heard) > len(plants) or order["answer"].get("unsure") and order["answer"]["undone"]
                judge.demand("unsure", is_right, f"{place(order)} is sure, and heard {heard} of {plants}")

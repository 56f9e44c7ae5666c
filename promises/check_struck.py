"""spec/struck-values.md: plants hold exactly the parts that need a file's value which is not known to be a retest.

The load strikes a file's values only by their ids, and each file has one row.
"""

import re

from checking import Judge, place, true_time
from lane import Lane, bits
from laws import State, instant
from parts import STRUCK, STRUCK_HOLD
from record import Json

NO_OPTION, AGAIN = 0, 2
NO_TIME, DAY, OWN_TIME = 0, 1, 3
PLANTS_OWN = "twinlaw/recall/"


def named_in(hold: Json) -> set[str]:
    return set(re.findall("[0-9a-f]{64}", hold["text"]))


def vouched(state: State) -> list[set[str]]:
    """What each of the plants' holds names, if a person has lifted it."""
    lifted = {lift["out"]["hold"] for lift in state.of["lift"] if not lift["key"].startswith(PLANTS_OWN)}
    holds = (hold for hold in state.of["hold"] if hold.get("ref") == STRUCK_HOLD and hold["id"] in lifted)
    return [named_in(hold) for hold in holds]


def is_in_question(state: State, m: Json, void: Json) -> bool:
    struck = [state.own[id_] for id_ in void["measurements"] if id_ in state.own]
    if not struck or not (stated := state.stated(m, "f6")) or any({m["id"], void["id"]} <= it for it in vouched(state)):
        return False
    option, time = divmod(stated - 1, 4)
    is_later = time != NO_TIME and instant(m["at"]) > max(instant(it["at"]) for it in [void, *struck])
    lane = state.lane
    was_held = any(step["id"] == void["id"] for step in lane.effects(lane.pasts[lane.index[m["id"]]]))
    is_retest = time == OWN_TIME and is_later or was_held and (is_later or option == AGAIN and time in (NO_TIME, DAY))
    return not (option in (NO_OPTION, AGAIN) and is_retest)


def strikes(state: State) -> list[Json]:
    return [it for it in state.of["void"] if "measurements" in it and not it["key"].startswith("revocation/")]


def is_owed(state: State) -> bool:
    voids = strikes(state)
    doubted = [m["id"] for m in state.counting if any(is_in_question(state, m, void) for void in voids)]
    without = State(state.lane, state.entries, [{"kind": "void", "measurements": doubted}])
    return bool(without.unmeasured(state.in_force) - state.unmeasured(state.in_force))


def is_due_then(judge: Judge, lane: Lane, n: int, hold: Json) -> bool:
    """A tick need not build on a value that is still spreading. But each value that the hold names was loaded by then, and is in question."""
    named = [id_ for id_ in named_in(hold) if id_ in lane.index]
    state = State(lane, lane.pasts[n] | (lane.under(named) or 0))
    loaded = {id_: it["t0"] for it in judge.record.of("file-load") if it["part"] == lane.part for id_ in it["ids"]}
    values, voids = (
        [state.own[id_] for id_ in named if id_ in state.own],
        [it for it in strikes(state) if it["id"] in named_in(hold)],
    )
    is_early = any(loaded.get(m["id"], 0) > true_time(judge, hold["at"]) for m in values)
    return (
        is_owed(state) and not is_early and all(any(is_in_question(state, m, void) for void in voids) for m in values)
    )


def holds(judge: Judge) -> None:
    for part, last in judge.last.items():
        lane = last.lane
        for n in bits(lane.kinds["accepted"]):
            for step in lane.steps[n]:
                told = f"{part}: {step['key']} is a {step['kind']}"
                if step["kind"] == "release" and part.startswith(STRUCK):
                    judge.demand("struck stops releases", not is_owed(State(lane, lane.pasts[n])), told)
                elif step["kind"] == "hold" and step.get("ref") == STRUCK_HOLD:
                    judge.demand("struck spares the rest", is_due_then(judge, lane, n, step), told)
        if part.startswith(STRUCK):
            count = sum(hold["ref"] == STRUCK_HOLD for hold in last.holds.values())
            if (is_due := is_owed(last)) and last.releases:
                judge.demand("struck held", last.status != "released", f"{part} ends released on a value in question")
            judge.demand("struck spares the rest", count <= is_due, f"{part} ends with {count} holds, owed: {is_due}")
    for export in (it for it in judge.record.of("export") if it["part"].startswith(STRUCK) and it["basis"]):
        if state := judge.state(export["part"], export["basis"]):
            is_right = state.status != "released" or not is_owed(state)
            judge.demand("struck exports", is_right, f"{place(export)} reads released on a value in question")

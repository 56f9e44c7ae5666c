"""spec/dating.md: an export for a time has the orders that were given by then, and ends with nothing that came later."""

from check_fresh import Shown
from checking import Judge, place
from lane import heads
from laws import instant


def exports(judge: Judge) -> None:
    if not judge.record.of("dated"):
        return
    shown = Shown(judge)
    recorded = {id_: call["t0"] for call in reversed(judge.record.answered("record")) for id_ in call["ids"]}
    for call in judge.record.of("dated"):
        lane, at, last = judge.lanes[call["part"]], call["at"], heads(call["basis"]) if call["basis"] else []
        judge.demand("dated exports", call["is_replayed"], f"{place(call)} replays otherwise: {call['said']}")
        if (known := lane.under(last)) is None:
            judge.notes["dated exports with a head that was later destroyed"] += 1
            continue
        lines = [lane.lines[lane.index[id_]] for id_ in last]
        times = [instant(it["at"]) if it["kind"] == "receipt" else recorded.get(it["id"], 0) for it in lines]
        # A receipt's time is rounded down to a millisecond.
        judge.demand("dated exports", max(times, default=0) < at + 1e-3, f"{place(call)} has {times} at {at}")
        held = shown.before(call["node"], call["life"], lane.part, call["t0"])
        lacking = [it["key"] for it in lane.among(held & lane.kinds["receipt"] & ~known) if instant(it["at"]) <= at]
        judge.demand("dated exports", not lacking, f"{place(call)} lacks {lacking[:3]}, which were given by {at}")

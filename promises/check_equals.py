"""P1 and P8: with no key, equal patches are entries of their own, and the later value is the one that is shown."""

from collections import Counter, defaultdict

from checking import Judge, place
from record import Json


def is_kept(judge: Judge, call: Json) -> bool:
    lane = judge.lanes[call["part"]]
    pairs = zip(call["patches"], call["ids"], strict=True)
    return all(id_ in lane.index and patch.items() <= lane.lines[lane.index[id_]].items() for patch, id_ in pairs)


def equal_patches(judge: Judge) -> None:
    by_part = defaultdict(list)
    for call in judge.record.of("equal"):
        by_part[call["part"]].append(call)
    for part, calls in by_part.items():
        lane, answered = judge.lanes[part], [call for call in calls if call["ids"]]
        given = Counter(id_ for call in answered for id_ in call["ids"])
        for call in answered:
            is_new = all(given[id_] == 1 for id_ in call["ids"])
            judge.demand("equal patches", is_new, f"{place(call)} shares an id with another call")
            judge.demand("equal patches", is_kept(judge, call) or judge.losses.shift(call), f"{place(call)} is lost")
        sent, saved = sum(len(call["patches"]) for call in calls), lane.kinds["patch"].bit_count()
        judge.demand("equal patches", saved <= sent, f"{part} has {saved} patches, of {sent} that were sent")
        last, state = calls[-1], judge.last.get(part)
        if state and answered == calls and calls[0]["life"] == last["life"] and is_kept(judge, last):
            shown = state.summary()["measured"].get("C1")
            is_last = state.voided or shown[1] == last["ids"][-1][:12]
            judge.demand("equal patches", is_last, f"{part} shows {shown}, and not the value of {place(last)}")

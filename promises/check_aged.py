"""spec/archive.md and a tablet's disk budget: what a node has dropped is never taken for new, absent or good."""

from collections import Counter, defaultdict

from checking import Judge, place, true_time
from lane import heads, is_stand_in
from record import Json

GOOD = ("in-work", "released")
BALLASTS_IN_A_BUDGET = 42


def glances(judge: Judge) -> None:
    losses = judge.losses
    for call in judge.record.of("glance"):
        first, shown = call["first"], call["shown"]
        told = f"the {call['view']} of {place(call)} gives {shown or call.get('error')}"
        is_own = (call["node"], call["life"]) == (first["node"], first["life"])
        is_synced = call.get("synced_life") == call["life"]
        is_wrong = shown == "absent" or call["is_bad"] and shown in GOOD
        if first["node"].startswith("plant"):
            has_spread = not losses.shown(first) and losses.spread_by(first["t1"]) < (call.get("synced") or call["t0"])
            if shown and (is_own or has_spread and (is_synced or call["node"].startswith("plant"))):
                judge.demand("an old part is not new", not is_wrong, told)
        elif is_own and call["code"]:
            judge.demand("let go is not good", not is_wrong or (call["view"], shown) == ("listing", "absent"), told)
            if is_synced:
                judge.demand("let go comes back", call.get("problem") != "deferred", told)


def retries(judge: Judge) -> None:
    """Once an order has spread, its retry gets the first answer at any plant, and nothing is written."""
    firsts = {it["key"]: it for it in judge.record.answered("order") if not it["retry"]}
    for retry in (it for it in judge.record.of("order") if it["retry"] and it["key"].startswith("OLD/")):
        first, lane = firsts[retry["key"]], judge.lanes[retry["key"]]
        if not judge.losses.shown(first) and (spread := judge.losses.spread_by(first["t1"])) < retry["t0"]:
            receipts = [it for it in lane.among(lane.kinds["receipt"]) if it["key"] == retry["key"]]
            is_once = all(true_time(judge, receipt["at"]) < spread for receipt in receipts)
            answers = [{key: it[key] for key in ("verdict", "tick", "bases")} for it in answered(first, retry)]
            is_same = len(receipts) > 1 or answers[0] == answers[-1]
            judge.demand("an old retry counts once", is_once and is_same, f"{place(retry)}: {answers}")


def answered(*calls: Json) -> list[Json]:
    return [call["answer"] for call in calls if call["answer"]]


def is_first_to_stall(order: Json) -> bool:
    return order.get("problem") == "archive-stalled" and not order.get("is_behind_a_refusal")


def archives(judge: Judge) -> None:
    for command in judge.record.of("archive-command"):
        judge.demand("archives are whole", command["exit"] == 0, str(command))
    for status in (status for status in judge.rest["statuses"] if status.get("archive")):
        archive = status["archive"]
        has_dropped = archive["floor_era"] and archive["store_bytes"] <= archive["budget_bytes"]
        judge.demand("plants drop", has_dropped and not archive["stalled"], f"{status['node']} ends with {archive}")
    # spec/api.md: a stream's line shares the refusal of an earlier line about its part, even if it is a hold.
    stalled = {(it["node"], it["t0"]) for it in judge.record.of("order") if is_first_to_stall(it)}
    for order in judge.record.of("order") if judge.has_archives else []:
        if order.get("is_behind_a_refusal") and (order["node"], order["t0"]) in stalled:
            continue
        is_new = order["key"].startswith("OLD/") and not order["retry"]
        if is_new or all(step["kind"] == "hold" and "expect" not in step for step in order["steps"]):
            told = f"{place(order)}: {order.get('error')}"
            judge.demand("needs no archive", order.get("problem") != "archive-stalled", told)


def archived(judge: Judge) -> None:
    """An export from an archive has all that had spread before more ballast came than a plant's budget holds."""
    ballast = [it for it in judge.record.answered("record") if it["name"].startswith("ballast.")]
    dropped = max((it["t0"] for it in ballast[:-BALLASTS_IN_A_BUDGET]), default=0)
    for export in judge.record.of("archived"):
        lane, due = judge.lanes[export["part"]], 0
        for order in (it for it in judge.record.answered("order") if lane.part in it["answer"]["bases"]):
            if not judge.losses.shown(order) and judge.losses.spread_by(order["t1"]) < dropped:
                due |= lane.under(heads(order["answer"]["bases"][lane.part])) or 0
        has = lane.under(heads(export["basis"])) if export["basis"] else 0
        is_whole = has is not None and not due & ~has and export.get("is_read", True)
        judge.demand("an archive's export is whole", is_whole, f"{place(export)}: {export['said']}")


def budgets(judge: Judge) -> None:
    loads = defaultdict(list)
    for load in judge.record.of("load"):
        loads[load["part"]].append(load)
    for part, calls in loads.items():
        lane = judge.lanes[part]  # It may also have a plant's piece, void or hold, and a refused load's flags.
        stand_ins = (
            {line["id"] for line in lane.lines if is_stand_in(line)}
            if any(it["code"] != 200 for it in calls)
            else set()
        )
        saved = (it for it in lane.among(lane.kinds["patch"]) if stand_ins.isdisjoint([it["id"], it.get("target")]))
        # `check_originals.py` judges the notes that name a file.
        rows = Counter(line.get("characteristic") for line in saved if "file_name" not in line.get("fields", {}))
        is_sent = rows.keys() <= {f"R{n}" for n in range(max(call["rows"] for call in calls))}
        due = max((it["rows"] for it in calls if it["code"] == 200 and not judge.losses.shift(it)), default=0)
        is_once = max(rows.values(), default=0) <= len({call["life"] for call in calls})
        is_whole = all(rows[f"R{n}"] for n in range(due))
        judge.demand("files count once", is_sent and is_once and is_whole, f"{part} has {dict(rows)}, of {due} rows")
    if loads:
        refused = {
            it["node"]
            for it in judge.record.of("glance")
            if it.get("problem") == "deferred" and it["node"] == it["first"]["node"]
        }
        judge.demand("tablets let go", refused, "no tablet was seen to let go of a part")
        for status in (status for status in judge.rest["statuses"] if status.get("budget")):
            budget = status["budget"]
            is_within = budget["used_bytes"] <= budget["budget_bytes"] or budget["over"]
            judge.demand("tablets let go", is_within, f"{status['node']} ends with {budget}")

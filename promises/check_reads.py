"""P2, P4, P6 and the laws: each answer during the run, against the final history."""

import hashlib
from collections import defaultdict

from check_fresh import Shown
from check_tablets import is_served
from checking import Judge, place
from laws import WORST_FIRST, reach
from parts import LAWS, SHOP, UNFINALISED_LAWS
from record import Json
from sharing import for_each_part


def positions(judge: Judge) -> None:
    for part, lane in judge.lanes.items():
        order = [(line["height"], line["id"]) for line in lane.lines]
        judge.demand("P6 position", order == sorted(set(order)), f"{part}: the trail is out of order")
        for line in lane.lines:
            parents = [lane.lines[lane.index[parent]]["height"] for parent in line["parents"] if parent in lane.index]
            judge.demand("P3 causes", len(parents) == len(line["parents"]), part)
            judge.demand("P6 position", line["height"] == 1 + max(parents, default=0), part)
    for early in (line for event in judge.record.of("lines") for line in event["lines"]):
        lane = judge.lanes[early["part"]]
        if early["id"] in lane.index:
            judge.demand("P6 position", lane.lines[lane.index[early["id"]]] == early, f"{early['id']} has changed")


def judge_by_the_laws(judge: Judge, reads: list[Json]) -> None:
    for read in reads:
        if state := judge.state(read["part"], read["basis"]):
            wrong = {field: (read["shows"][field], due) for field, due in state.summary().items()}
            wrong = {field: pair for field, pair in wrong.items() if pair[0] != pair[1]}
            judge.demand("P4 basis", not wrong, f"{place(read)} has (shown, due) {wrong}")


def readings(judge: Judge) -> None:
    seen, firsts = dict[tuple[str, str, int], str](), defaultdict[str, list[Json]](list)
    for read in judge.record.answered("read"):
        where, key = place(read), (read["part"], read["basis"], read["laws"])
        judge.demand("P4 basis", read["asked"] in (None, read["basis"]), f"{where} names another basis")
        if read.get("chose_laws"):
            judge.demand("P4 basis", read["laws"] == read["asked_laws"], f"{where} goes by laws {read['laws']}")
        if key in seen:
            judge.demand("P2 same basis", seen[key] == read["sha"], where)
            continue
        seen[key] = read["sha"]
        firsts[read["part"]] += [read] if read["shows"] else []
    for_each_part(judge, firsts, lambda part: judge_by_the_laws(judge, firsts[part]))
    for export in judge.record.of("export"):
        key = export["part"], export["basis"], export.get("laws", LAWS)
        right = export["exit"] == 0 and seen.get(key, export["sha"]) == export["sha"]
        judge.demand("P2 replay", right, f"{place(export)}: {export['said']}")
    for read in judge.record.of("read"):
        if read["wait_ms"] and read["code"] in (200, 409):
            waited = read["code"] == 200 or read["t1"] - read["t0"] > read["wait_ms"] / 1000 - 0.01
            judge.demand("read your write", waited, f"{place(read)} did not wait")


def may_lack_the_decree(
    judge: Judge, node: str, life: int, time: float, finalised: dict[tuple[str, int], float]
) -> bool:
    """The tablet's store goes back to a wipe, and nothing since has shown that it has the decree again."""
    if finalised.get((node, life), time) < time:
        return False
    if loss := judge.losses.began_with(node, life):
        kept = "kept_life" in loss
        return not kept or may_lack_the_decree(judge, node, loss["kept_life"], loss["kept_before"], finalised)
    if judge.record.theme["begins_old"]:
        return True
    origin = node.removesuffix("-clone")
    cloned = (it["t"] for it in judge.losses.of("clone") if it["node"] == origin != node)
    return any(may_lack_the_decree(judge, origin, judge.losses.life_at(origin, t), t, finalised) for t in cloned)


def finalised_laws(judge: Judge) -> None:
    """spec/laws.md: the fleet is finalised, so only a wiped tablet that has yet to get the decree goes by the earlier laws."""
    calls = [it for it in judge.record.answered("read") if not it.get("chose_laws")]
    taken = {it["hash"]: it["t0"] for it in reversed(judge.record.of("hash"))}
    calls = [
        it | {"t0": taken[it["frontier"]]} if "frontier" in it else it for it in calls
    ]  # It has the decree or not.
    calls += [it for it in judge.record.of("export") if it.get("laws")]
    proofs = [it for it in calls if it["laws"] == LAWS]
    decree = next((it for it in judge.record.of("finalising") if not it["exit"]), None)
    since, spread = (decree["t0"], judge.losses.spread_by(decree["t1"])) if decree else (0, 0)
    proofs += [it for it in judge.record.answered("sync") if it["peer"].startswith("plant") and spread < it["t0"]]
    finalised = {(it["node"], it["life"]): it["t1"] for it in sorted(proofs, key=lambda it: -it["t1"])}
    for call in calls:
        is_early = call["laws"] == UNFINALISED_LAWS and call["node"].startswith("tablet")
        if call["t0"] < spread:
            is_due = call["laws"] == UNFINALISED_LAWS or since < call["t1"]
            judge.demand("laws 6", is_due, f"{place(call)} goes by laws {call['laws']} before the fleet is finalised")
        elif is_early and may_lack_the_decree(judge, call["node"], call["life"], call["t0"], finalised):
            judge.notes["readings by laws 5 at a wiped tablet that had not synced"] += 1
        else:
            judge.demand("laws 6", call["laws"] == LAWS, f"{place(call)} goes by laws {call['laws']}")


def denials(judge: Judge) -> None:
    """An unheld basis gets 409. A part is absent from a frontier at every plant or at none."""
    first: dict[tuple[str, str], Json] = {}
    for read in judge.record.of("read"):
        if read["asked"]:
            judge.demand("P4 basis", read["code"] != 404, f"{place(read)} denies the part, at one of its bases")
        if "frontier" in read and read["code"] in (200, 404):
            due = first.setdefault((read["part"], read["frontier"]), read)
            judge.demand("P2 same frontier", read.get("sha") == due.get("sha"), f"{place(read)} and {place(due)}")
    for call in judge.record.of("absent"):
        is_due = call["node"].startswith("plant") and judge.losses.spread_by(judge.began) < call["t0"]
        judge.demand("P8 caught up", not is_due, f"{call['path']} denies {place(call)}, which every plant has had")


def ever_installed(judge: Judge, assembly: str) -> set[str]:
    lane = judge.lanes[assembly]
    return {it["part"] for it in lane.effects(lane.all) if it["kind"] == "install" and it["assembly"] == assembly}


def deep_reads(judge: Judge) -> None:
    for deep in judge.record.of("deep"):
        parts: Json = deep["answer"]["parts"]
        states = {part: judge.state(part, held["basis"]) for part, held in parts.items() if held}
        if not all(states.values()):
            continue
        below = {part: set(state.components) for part, state in states.items() if state}
        on_cycle = [part for part in below if part in reach(below, below[part])]
        cycle = {part for part in reach(below, on_cycle) if reach(below, [part]) & set(on_cycle)}
        own = {part: state.status if (state := states.get(part)) else "in-work" for part in parts}
        worst = min([*own.values(), *["contested"] * bool(cycle)], key=WORST_FIRST.index)
        statuses = all(held["status"] in (own[p], "contested" * (p in cycle)) for p, held in parts.items() if held)
        # A released component that is stale shows as not held, and its own components are still read.
        unheld = (part for part, held in parts.items() if not held and deep["node"].startswith("tablet"))
        dropped = [part for part in unheld if not is_served(judge, deep, part)]
        reached = reach(below, [deep["part"]])
        allowed = reach(below | {part: ever_installed(judge, part) for part in dropped}, [deep["part"]])
        right = statuses and reached <= parts.keys() <= allowed
        right = right and deep["answer"]["status"] == worst
        judge.demand("deep reads", right, f"{place(deep)}: due {worst}, {own}; shown {deep['answer']}")


def deep_again(judge: Judge) -> None:
    first: dict[tuple[str, str], Json] = {}
    for deep in judge.record.of("deep-again"):
        if (
            all(deep["answer"]["parts"].values()) and not deep["answer"]["one_sided"]
        ):  # Otherwise it says what it lacks.
            due = first.setdefault((deep["part"], deep["at"]), deep)
            judge.demand("deep at a basis", deep["answer"] == due["answer"], f"{place(deep)} and {place(due)} differ")
    for deep in (deep for deep in judge.record.of("deep") if deep["node"].startswith("plant")):
        states = {part: judge.state(part, it["basis"]) for part, it in deep["answer"]["parts"].items() if it}
        for part, state in ((part, state) for part, state in states.items() if state and not state.of["piece"]):
            for n in (n for n in state.lane.steps if state.entries >> n & 1):
                receipt = state.lane.lines[n]
                for other in (states.get(it["part"]) for it in receipt["named"] if it["written"]):
                    theirs = other.lane.among(other.entries & other.lane.kinds["receipt"]) if other else []
                    whole = not other or any(it["order"] == receipt["order"] for it in theirs)
                    judge.demand("P3 deep reads", whole, f"{place(deep)} has {receipt['key']} only in {part}")
    named: dict[str, Json] = {}
    for call in judge.record.of("hash"):
        due = named.setdefault(call["hash"], call)
        judge.demand("P2 one hash", call["named"] == due["named"], f"{place(call)} and {place(due)}")


def may_be_unnoted(judge: Judge, stale: Json, given: float) -> bool:
    """spec/api.md: a plant that drops history has no note of an old release's cursor, nor of one from just before an early crash."""
    starts = [it for it in judge.record.of("start") if it["node"] == stale["node"] and it["t"] < stale["t1"]]
    ends = (it for it in judge.record.of("end") if it["node"] == stale["node"] and given < it["t1"] < stale["t1"])
    was_old = any(it["is_old"] for it in starts[max(0, sum(it["t"] < given for it in starts) - 1) :])
    has_no_note = any(was_old or it.get("exit") != 0 for it in ends) and given < judge.finalised_by
    return stale["node"].startswith("plant") and judge.has_archives and has_no_note


def pages(judge: Judge) -> None:
    for paged in judge.record.of("paged"):
        if state := judge.state(paged["part"], paged["basis"]):
            ids = "".join(line["id"] for line in state.lane.among(state.entries))
            judge.demand("paged trails", hashlib.sha256(ids.encode()).hexdigest() == paged["ids"], place(paged))
    statuses, losses = dict[tuple[str, str], str](), judge.losses
    for listing in judge.record.of("listing"):
        parts, frontier = [row["part"] for row in listing["rows"]], listing["frontiers"][0]
        are_lost = any(
            it["t"] < listing["t1"] and listing["t0"] < losses.spread_by(it["t"]) for it in losses.of("disaster")
        )
        due = [part for part in SHOP if part in parts or not are_lost]
        judge.demand("listings", set(listing["frontiers"]) == {frontier} and parts == due, place(listing))
        is_same = all(
            statuses.setdefault((frontier, it["part"]), it["status"]) == it["status"] for it in listing["rows"]
        )
        judge.demand("listings", is_same, f"{place(listing)} differs from another listing at its frontier")
    shown = Shown(judge)
    for listing in judge.record.of("growing-listing"):
        life = listing["node"], listing["life"]
        held = {part for *own, part in shown.rows if tuple(own) == life and part.startswith(listing["prefix"])}
        lacking = {part for part in held - set(listing["parts"]) if shown.before(*life, part, listing["t0"])}
        judge.demand("listings", not lacking, f"{place(listing)} leaves out {sorted(lacking)[:3]}, which it had shown")
    for trail in judge.record.of("trail"):
        entries = judge.lanes[trail["part"]].under(trail["heads"])
        is_whole = entries is None or entries.bit_count() == trail["lines"]
        judge.demand("P3 causes", is_whole, f"{place(trail)} has other lines than its heads and their ancestors")
    for framed in judge.record.of("framed"):
        judge.demand("P2 same frontier", len(set(framed["shas"])) <= 1 >= len(set(framed["statuses"])), str(framed))
    for page in judge.record.of("changes"):
        for change in (it for it in page["changes"] if it["part"] in SHOP):  # The other lanes are long.
            if state := judge.state(change["part"], change["basis"]):
                judge.demand("feed", state.status == change["status"], f"{place(page)}: {change} is {state.status}")
    for call in (it for it in judge.record.of("old-cursor") if it["node"].startswith("plant")):
        loss = losses.began_with(call["node"], call["life"])
        # After a leap it may, if it gives each part that the cursor may lack. `check_end.feeds` judges that.
        leaps = (it["t"] for it in judge.record.of("leapt") if it["node"] == call["node"])
        is_sound = loss and (loss["fault"] != "wipe" or any(loss["t"] < time < call["t1"] for time in leaps))
        judge.demand("feed", is_sound, f"{place(call)} took a cursor from before a wipe")
    for stale in judge.record.of("stale"):
        pages = (page["t0"] for page in judge.record.of("changes") if page["node"] == stale["node"])
        given = max((time for time in pages if time < stale["t0"]), default=0)
        is_cut = any(given < cut["t"] < stale["t1"] for cut in judge.losses.cuts(stale["node"]))
        told = f"{place(stale)}: a sound cursor was refused"
        is_due = stale["life"] != stale["cursor_life"] or is_cut or may_be_unnoted(judge, stale, given)
        judge.demand("feed", is_due, told)

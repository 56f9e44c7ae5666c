"""P1, P3 and P8: what was acknowledged is in the final history, whole, unchanged and once."""

import math
import re
from collections import Counter, defaultdict

from check_fresh import LET_GO_S, is_followed, lettings_go
from checking import WRITES_NOTHING, Judge, parts_of, place, releases, true_time
from lane import bits, heads
from parts import PEOPLE
from record import Json

HALF_MOVE = "adoption/move/"
LISTED_PARTS_MAX = 20  # The status names no more of a suffix.


def lacking_parts(judge: Judge, shift: Json) -> list[str]:
    """The part of each patch that is not in the final history."""
    return [patch["part"] for patch, line in zip(shift["patches"], judge.lines_of(shift), strict=True) if not line]


def is_unreadable(judge: Judge, shift: Json, excused: int) -> bool:
    """The writer's stranded suffixes at some plant have the parts that lack patches, and room for those beside the `excused`."""
    lacking, writer = lacking_parts(judge, shift), shift["node"].removesuffix("-clone")

    def explains(status: Json) -> bool:
        own = [suffix for suffix in status.get("stranded", []) if suffix["writer"] == writer]
        is_cut = any(len(suffix["parts"]) == LISTED_PARTS_MAX for suffix in own)
        is_named = is_cut or set(lacking) <= {part for suffix in own for part in suffix["parts"]}
        return is_named and excused + len(lacking) <= sum(suffix["entries"] for suffix in own)

    return any(map(explains, judge.rest["statuses"]))


def is_lost_after_letting_go(judge: Judge, shift: Json, part: str) -> bool:
    node, losses = shift["node"], judge.losses
    end = min((it["t"] for it in losses.lost if it["node"] == node and it["t"] > shift["t0"]), default=math.inf)
    times = (it["t"] for it in lettings_go(judge) if it["node"] == node and shift["t1"] < it["t"] < end)
    off_list = (time for time in times if not is_followed(judge, node, part, time - LET_GO_S, time + LET_GO_S))
    return any(losses.after_letting_go(shift, time) for time in off_list)


def photo(judge: Judge, shift: Json, patch: Json) -> None:
    lacking = [
        plant["node"] for plant in judge.finals("plant") if plant["photos"].get(patch["photo"]) != patch["photo"]
    ]
    losses, is_gone = judge.losses, not any(plant["photos"].get(patch["photo"]) for plant in judge.finals("plant"))
    if is_gone and shift["node"] in losses.revoked and losses.handed_on(shift, judge.record.answered("sync")):
        judge.notes["photos of a revoked tablet"] += 1
    elif is_gone and losses.shift(shift) and not losses.carriers(shift):
        judge.notes["photos whose promised copies were all destroyed"] += 1
    elif is_gone and is_lost_after_letting_go(judge, shift, patch["part"]) and not losses.carriers(shift):
        judge.notes["photos that a tablet let go of, and whose promised copies were then destroyed"] += 1
    else:
        judge.demand("P1 photos", not lacking, f"{patch['source']}: no photo at {lacking}")


def patches(judge: Judge) -> None:
    times = Counter(line["source"] for line in judge.sourced())
    lives, sent = defaultdict(set), set()
    for shift in judge.record.of("record"):
        lives[shift["name"]].add(shift["life"])
    twice = [source for source, count in times.items() if count > max(1, len(lives[source.split("#")[0]]))]
    judge.demand("P8 once", not twice, f"recorded twice by one life: {twice[:3]}")
    judge.notes["patches that a later life saved again, and that the laws must count once"] += sum(
        count > 1 for count in times.values()
    )
    given, stranded = set[str](), Counter[str]()
    for shift in judge.record.of("record"):
        lines = judge.lines_of(shift)
        found = [line for line in lines if line]
        sent |= {line["source"] for line in found}
        told = f"{shift['name']} of {shift['node']}: {len(found)} of {len(lines)} patches are at the plants"
        is_whole = len(found) == len(lines)
        # A repeat's answer has an earlier saving's ids for the lanes in which it saved nothing.
        own = [line for line in found if not (shift.get("again") and line["id"] in given)]
        given.update(shift["ids"] or ())
        judge.demand("P3 whole", is_whole or all(judge.lanes[it["part"]].is_piece(it["id"]) for it in own), told)
        if shift["ids"] is None and not shift.get("is_let_go"):
            continue
        if not is_whole and judge.losses.shift(shift):
            judge.notes["shifts whose promised copies were all destroyed"] += 1
        elif not is_whole and all(
            is_lost_after_letting_go(judge, shift, it) for it in set(lacking_parts(judge, shift))
        ):
            judge.notes["patches that a tablet let go of, and whose promised copies were then destroyed"] += 1
        else:
            judge.demand("P1 patches", is_whole, told)
        carriers = judge.losses.carriers(shift)
        if carriers and not is_whole and is_unreadable(judge, shift, stranded[shift["node"]]):
            stranded[shift["node"]] += len(lines) - len(found)
            judge.notes["carried shifts with a cause on no disk"] += 1
        elif carriers:
            judge.demand("P1 carried", is_whole, f"{told}, though {carriers} took it")
        for patch, id_, line in zip(shift["patches"], shift["ids"], lines, strict=True) if shift["ids"] else []:
            if line:
                shown = line | line.get("attachment", {})
                is_own = judge.names[line["writer"]] == shift["node"].removesuffix("-clone")
                judge.demand("P6 ids", line["id"] == id_ and patch.items() <= shown.items() and is_own, patch["source"])
                if "photo" in patch:
                    photo(judge, shift, patch)
    judge.demand("P8 once", len(sent) == len(judge.patches), "the history has a patch that nobody sent")


def halved_moves(judge: Judge, part: str, assembly: str) -> set[str]:
    """The clients' orders that moved this part into or out of this assembly, and that are a piece in one of the two."""
    keys, halves = {order["key"] for order in judge.record.of("order")}, set()
    for lane in (judge.lanes[name] for name in (part, assembly) if name in judge.lanes):
        installs = {it["id"] for it in lane.effects(lane.all) if it["kind"] == "install" and it["assembly"] == assembly}
        for n in (n for n in bits(lane.kinds["accepted"] & lane.pieces) if lane.lines[n]["key"] in keys):
            for move in (step for step in lane.steps[n] if step["part"] == part and "assembly" in step):
                # spec/laws.md: a move is also written to the assembly of each install that it replaces.
                if assembly in (move["assembly"], lane.part) or installs & set(move["out"]["replaces"]):
                    halves.add(lane.lines[n]["order"])
    return halves


def half_moves(judge: Judge) -> None:
    """spec/protocol.md: a plant holds the assembly of half a move. Each such move explains one hold, once in each life."""
    keys, written = defaultdict(set), Counter[tuple[str, str]]()
    for assembly, lane in judge.lanes.items():
        for n, steps in lane.steps.items():
            if (key := lane.lines[n]["key"]).startswith(HALF_MOVE):
                is_hold = [(step["kind"], step["part"]) for step in steps] == [("hold", assembly)]
                named = is_hold and re.search(r"installed or removed (\S+) here", steps[0]["text"])
                judge.demand("P8 once", named, f"{assembly} has order {key}, which is no hold on half a move")
                if named:
                    keys[named[1], assembly].add(key)
                written[key, lane.lines[n]["writer"]] += 1
    for (part, assembly), holds in keys.items():
        moves = halved_moves(judge, part, assembly)
        told = f"{assembly} has {len(holds)} holds for {len(moves)} halved moves of {part}"
        judge.demand("P8 once", len(holds) <= len(moves), told)
        judge.notes["holds on half a move"] += len(holds)
    for (key, writer), count in written.items():
        name = judge.names[writer].removesuffix("-clone")
        lives = 1 + sum(
            it["node"].removesuffix("-clone") == name for it in judge.losses.lost + judge.losses.of("clone")
        )
        judge.demand("P8 once", count <= lives, f"{name} wrote {key} {count} times in {lives} lives")


def orders(judge: Judge) -> None:
    receipts, calls = defaultdict(list), defaultdict(list)
    for order in judge.record.of("order"):
        calls[order["key"]].append(order)
    for part, lane in judge.lanes.items():
        for n, steps in lane.steps.items():
            receipts[(key := lane.lines[n]["key"]), part].append(lane.lines[n])
            is_own = key.startswith(("revocation/", "twinlaw/recall/")) or {s["kind"] for s in steps} == {"piece"}
            is_own = is_own or key.startswith(HALF_MOVE)  # `half_moves` judges those.
            is_own = is_own or part == PEOPLE and len(lane.steps) <= len(judge.record.of("grant"))
            judge.demand("P8 once", key in calls or is_own, f"{part} has order {key}, which nobody sent")
            earlier = (lane.index[it["id"]] for it in receipts[key, part][:-1])
            is_on_top = any(lane.pasts[n] >> m & 1 for m in earlier)
            judge.demand("keys", not is_on_top, f"{part} has a receipt for {key} on top of another")
    for key, tries in calls.items():
        parts = parts_of(tries[0])
        lanes = [receipts[key, part] for part in parts]
        told = f"order {key} has {[len(lane) for lane in lanes]} receipts in its lanes"
        copies = Counter((receipt["writer"], receipt["at"]) for lane in lanes for receipt in lane)
        partial = [r for lane in lanes for r in lane if copies[r["writer"], r["at"]] != len(parts)]
        judge.demand("P3 whole", all(judge.lanes[r["part"]].is_piece(r["id"]) for r in partial), told)
        judge.demand("P8 once", len(copies) <= len({(call["node"], call["life"]) for call in tries}), told)
        if all(call.get("problem") in WRITES_NOTHING for call in tries):
            judge.demand("nothing written", not copies, f"{told}, but got only {tries[0]['problem']}")
        if releases(tries[0]):
            asked = {it.get("allow_stale") for it in tries if it.get("problem") not in WRITES_NOTHING}
            for receipt in lanes[0]:
                judge.demand(
                    "P9 allow_stale", receipt.get("allow_stale") in asked, f"{told}, and was sent with {asked}"
                )
        for call in (call for call in tries if call["answer"]):
            answer = call["answer"]
            kept = all(
                any((r["order"], r["verdict"]) == (answer["order"], answer["verdict"]) for r in lane) for lane in lanes
            )
            kept = kept and all(judge.lanes[part].under(heads(basis)) for part, basis in answer["bases"].items())
            if not kept and judge.losses.order(call):
                judge.notes[f"orders with copies {answer['copies']}, all destroyed"] += 1
            else:
                judge.demand("P1 orders", kept, f"{told}, but {call['node']} answered with copies {answer['copies']}")
            judge.demand("copies", answer["copies"] >= call.get("min_copies", 1), place(call))


def answers(judge: Judge) -> None:
    """Each basis of an answer is one receipt, and the answer says what that receipt says."""
    for call in judge.record.answered("order"):
        answer = call["answer"] | {"key": call["key"]}
        judge.demand("an answer is its receipt", answer["bases"], f"{place(call)} has no basis")
        for part, basis in answer["bases"].items():
            lane, ids = judge.lanes[part], heads(basis)
            if lane.under(ids):  # Otherwise `orders` judges the loss.
                receipt = lane.lines[lane.index[ids[0]]]
                pairs = {it: (answer[it], receipt.get(it)) for it in ("key", "order", "verdict", "reason", "step")}
                wrong = {field: pair for field, pair in pairs.items() if pair[0] != pair[1]}
                is_whole = parts_of(call) <= answer["bases"].keys() or lane.is_piece(ids[0])
                told = f"{place(call)} has bases for {list(answer['bases'])}, and (said, written) {wrong}"
                judge.demand("an answer is its receipt", len(ids) == 1 and is_whole and not wrong, told)


def saved_only_where_lacking(judge: Judge, again: Json) -> None:
    """A copy builds on all that its tablet held of the lane, so no other copy of that patch is in its past."""
    for patch, id_ in zip(again["patches"], again["ids"], strict=True):
        lane = judge.lanes[patch["part"]]
        if (own := lane.index.get(id_)) is not None:
            held = any(lane.pasts[own] >> n & 1 for n in lane.sourced[patch["source"]] if n != own)
            judge.demand("saved only where lacking", not held, f"{patch['source']} was saved again beside its copy")


def keys(judge: Judge) -> None:
    for call in judge.record.of("reuse"):
        if call["held"] and call["code"] not in (0, 503):
            judge.demand(
                "keys", call.get("problem") == "key-reused", f"{place(call)}: other content got {call['code']}"
            )
    for call in judge.record.answered("repeat"):
        if call["shown"]:
            judge.demand("keys", call["same"], f"{call['name']} of life {call['first_life']}, repeated: {call}")
    for again in judge.record.of("record"):
        if again.get("again") and again["ids"]:
            saved_only_where_lacking(judge, again)


def came_too_late(judge: Judge, read: Json, writer: str, adopter: str, at: float) -> bool:
    """After the writer's loss the plants were level without the pack. This plant then got it while cut off from the adopter."""
    losses = judge.losses
    lost = max((it["t"] for it in losses.lost if it["node"] == writer and it["t"] < at), default=math.inf)
    splits = (it for it in losses.faults if "side" in it and (read["node"] in it["side"]) != (adopter in it["side"]))
    return any(losses.spread_by(lost) < split["t"] < read["t0"] and at < split["until"] for split in splits)


def pieces(judge: Judge) -> None:
    """A run is adopted only once its writer, and each plant that had shown it, has lost it."""
    shown = defaultdict(list)
    for read in judge.record.answered("read"):
        if read["latest"] and read["node"].startswith("plant"):
            shown[read["part"]].append(read)
    losses = judge.losses
    written = {
        id_: it for it in judge.record.answered("record") if it["name"] not in judge.saved_again for id_ in it["ids"]
    }
    asked = min((it["t0"] for it in judge.record.of("operator")), default=math.inf)
    for status in judge.record.of("status") + judge.rest["statuses"]:
        if "t1" not in status or not losses.shown(status):
            for part in status.get("adopted_parts") or []:
                judge.demand(
                    "pieces", judge.lanes[part].pieces, f"{status['node']} adopted in {part}, which has no mark"
                )
    for part, lane in list(judge.lanes.items()):
        steps = ((n, step) for n in bits(lane.kinds["accepted"]) for step in lane.steps[n] if step["kind"] == "piece")
        for n, step in steps:
            writer, at = judge.names[step["writer"]], true_time(judge, step["at"])
            faults = losses.lost + losses.of("clone") + losses.of("revoke") + losses.of("retire")
            told = f"a run of {writer} in {part} was adopted at t={at:.2f}"
            judge.demand("pieces", any(f["node"] == writer and f["t"] < at for f in faults), f"{told}, with no loss")
            left = losses.of("retire") + losses.of("clone") + [f for f in losses.of("revoke") if f["t"] < at]
            unasked = {fault["node"] + end for fault in left for end in ("", "-clone")}
            judge.demand("pieces", all(run in lane.index for run in step["runs"]), f"{told}, which is not in that lane")
            for shift in (
                written[run] for run in step["runs"] if run in written and writer not in unasked and at < asked
            ):
                is_let_go = judge.record.theme["budgets"] and not is_followed(judge, writer, part, shift["t0"], at)
                judge.demand("pieces", losses.own_copy_lost(shift, at) or is_let_go, f"{told}, while its writer had it")
            for read in shown[part]:
                state = read["t1"] < at and not read["shows"]["pieces"] and judge.state(part, read["basis"])
                if state and any(state.entries >> lane.index[run] & 1 for run in step["runs"] if run in lane.index):
                    gone = read["node"] in unasked or losses.own_copy_lost(read, at)
                    if not gone and came_too_late(judge, read, writer, judge.names[lane.lines[n]["writer"]], at):
                        judge.notes["packs that reached a cut-off plant after it had denied them"] += 1
                    else:
                        judge.demand("pieces", gone, f"{told}, though whole in {place(read)}")

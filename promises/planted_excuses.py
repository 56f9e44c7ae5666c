"""Violations that lie just beside an excuse. Each shows that the excuse is no wider than its promise allows."""

import base64
from collections.abc import Callable

from check_fresh import is_current, siblings
from check_shown import may_be_a_plants_own, untold
from checking import Judge
from lane import bits, heads
from parts import BUSY, CHANGING_LISTS, FOLLOWED, LINKED_TABLETS, SHARED, SHOP
from record import Json, Record

UNWRITTEN = base64.urlsafe_b64encode(bytes.fromhex("8182045820" + "77" * 32)).decode().rstrip("=")


def lose_disk_after(record: Record, call: Json, **more: object) -> None:
    loss = {"fault": "wipe", "node": call["node"], "lost_life": call["life"], "t": call["t1"] + 1e-3}
    record.events["fault"].append(loss | more)


def never_syncs_again(record: Record, call: Json) -> None:
    for kind in ("sync", "carried", "unsent"):
        record.events[kind] = [it for it in record.of(kind) if it["node"] != call["node"] or it["t1"] < call["t0"]]


def lose_a_receipt(record: Record) -> Json:
    """Its order still has one in each lane, as after a retry."""
    losses = Judge(record).losses
    order = next(it for it in record.answered("order") if it["answer"]["copies"] > 2 and not losses.plants_lost(it))
    order["answer"]["bases"] = dict.fromkeys(order["answer"]["bases"], UNWRITTEN)
    return order


def lose_a_receipt_that_backups_have(record: Record) -> None:
    lose_disk_after(record, order := lose_a_receipt(record))
    for plant in (it for it in Judge(record).finals("plant") if it["node"] != order["node"]):
        lose_disk_after(record, order | {"node": plant["node"]}, kept_life=0, kept_before=order["t1"] + 1e-4)


def give_another_reason(record: Record) -> None:
    next(it for it in record.answered("order") if it["retry"] and it["answer"]["reason"])["answer"]["reason"] = "cycle"


def lasting_syncs(judge: Judge) -> list[Json]:
    syncs = (sync for sync in judge.record.answered("sync") if sync["peer"].startswith("plant"))
    return [sync for sync in syncs if not judge.losses.plants_lost(sync)]


def held_at_a_lost_tablet(record: Record) -> Json:
    judge = Judge(record)
    starts, syncs = untold(judge), lasting_syncs(judge)
    read = next(
        it
        for it in record.answered("read")
        if it["node"].startswith("tablet") and it["latest"] and it["part"] in SHARED and it["shows"]["holds"]
        if not starts[it["part"]] and not may_be_a_plants_own(judge, it, it["part"])
        if judge.losses.after(it, syncs)
    )
    read["basis"] = UNWRITTEN
    lose_disk_after(record, read)
    return read


def release_by_nobody(record: Record) -> None:
    never_syncs_again(record, read := held_at_a_lost_tablet(record))
    read["shows"].update(status="released", holds=[], releases=["77"])


def release_beside_a_hold(record: Record) -> None:
    never_syncs_again(record, read := held_at_a_lost_tablet(record))
    read["shows"].update(status="released", releases=["77"])


def lose_what_a_tablet_delivered(record: Record) -> None:
    """Someone did write the entry."""
    read = held_at_a_lost_tablet(record)
    record.answered("order")[0]["answer"]["bases"][read["part"]] = UNWRITTEN


def kept_photo(record: Record) -> tuple[Json, str]:
    """Its shift also has a patch on a part that its tablet always follows."""
    judge = Judge(record)
    photos, syncs = judge.finals("plant")[0]["photos"], lasting_syncs(judge)
    shifts = (shift for shift in record.answered("record") if judge.losses.after(shift, syncs))
    shifts = (shift for shift in shifts if shift["node"] not in CHANGING_LISTS + LINKED_TABLETS)
    shifts = (shift for shift in shifts if any(patch["part"] in FOLLOWED for patch in shift["patches"]))
    return next((shift, it["photo"]) for shift in shifts for it in shift["patches"] if photos.get(it.get("photo")))


def keep_a_photo_from_one_plant(record: Record) -> None:
    shift, photo = kept_photo(record)
    lose_disk_after(record, shift)
    never_syncs_again(record, shift)
    Judge(record).finals("plant")[1]["photos"][photo] = None


def lose_a_photo_from_before_a_revocation(record: Record) -> None:
    shift, photo = kept_photo(record)
    record.events["fault"].append({"fault": "revoke", "node": shift["node"], "began": 1e12, "t": 1e12})
    for plant in Judge(record).finals("plant"):
        plant["photos"][photo] = None


def silence_a_feed(record: Record) -> None:
    for row in next(feed for feed in record.of("feed") if feed["node"].startswith("plant"))["last"].values():
        row.pop("basis", None)


def last_read(record: Record) -> Json:
    return next(it for it in reversed(record.answered("read")) if it["part"] == SHARED[0] and "plant" in it["node"])


def deny(record: Record, call: Json, code: int, **fields: object) -> None:
    """Just after the call, its node denies the part."""
    stamp = {key: call[key] for key in ("node", "life", "part")} | {"t0": call["t1"] + 1e-4, "t1": call["t1"] + 2e-4}
    asked = {"is": "read", "code": code, "asked": None, "wait_ms": 0, "latest": not fields}
    record.events["read"].append(stamp | asked | fields)


def deny_a_shown_basis(record: Record) -> None:
    deny(record, read := last_read(record), 404, asked=read["basis"])


def deny_a_spread_basis(record: Record) -> None:
    """The plant has a new disk, and has answered about another part."""
    read = last_read(record) | {"life": 99}
    record.events["read"].append(read | {"part": SHARED[1]})
    first = next(it for it in record.answered("order") if it["key"] == read["part"])
    deny(record, read, 409, asked=first["answer"]["bases"][read["part"]])


def deny_at_a_frontier(record: Record) -> None:
    read = next(it for it in record.answered("read") if "frontier" in it)
    deny(record, read, 404, frontier=read["frontier"])


def deny_a_trail(record: Record) -> None:
    record.events.setdefault("absent", []).append(last_read(record) | {"path": "/v1/trail"})


def last_assembly(record: Record) -> tuple[Json, str]:
    """The parts of a plant's deep read, and the name of one component."""
    losses = Judge(record).losses
    deeps = (it for it in reversed(record.of("deep")) if it["node"].startswith("plant") and not losses.shown(it))
    return next((it["answer"]["parts"], part) for it in deeps for part in it["answer"]["parts"] if part != it["part"])


def deny_a_component(record: Record) -> None:
    parts, component = last_assembly(record)
    parts[component] = None


def make_up_a_component(record: Record) -> None:
    parts, component = last_assembly(record)
    parts[component]["basis"] = UNWRITTEN


def make_up_a_change(record: Record) -> None:
    losses = Judge(record).losses
    next(it for it in record.of("changes") if it["changes"] and not losses.shown(it))["changes"][0]["basis"] = UNWRITTEN


def make_up_a_named_basis(record: Record) -> None:
    lanes = (Judge(record).lanes[part] for part in SHOP)
    receipts = (it for lane in lanes for it in lane.among(lane.kinds["receipt"] & ~lane.pieces))
    next(it for it in receipts if it["named"])["named"][0]["basis"] = UNWRITTEN


def half_a_tick_on_a_changing_list(record: Record) -> None:
    others = siblings(judge := Judge(record))
    read, part = next(
        (read, other.part)
        for read in record.answered("read")
        if read["node"] in CHANGING_LISTS and read["latest"] and is_current(judge, read, read["part"])
        for n in bits(judge.lanes[read["part"]].under(heads(read["basis"])) or 0)
        for other, _ in others[read["part"]].get(n, [])
        if is_current(judge, read, other.part)
    )
    deny(record, read | {"part": part}, 404)


def forget_at_a_kill(record: Record) -> None:
    """The tablet let go long ago, and not since."""
    reads = (it for it in record.answered("read") if it["node"].startswith("tablet") and it["latest"])
    read = next(it for it in reads if it["part"].startswith("SPENT/"))
    kill = {"node": read["node"], "t": read["t1"]}
    record.events["let-go"] = [it for it in record.of("let-go") if abs(it["t"] - read["t1"]) > 1] + [kill | {"t": 0}]
    record.events["serving"].append(kill)
    record.events["halt"].append(kill | {"started": read["t0"], "new_stores": 0})
    deny(record, read, 404)


def merge_equal_patches(record: Record) -> None:
    call = next(iter(record.answered("equal")))
    record.events["equal"].append(call)


def show_an_earlier_value(record: Record) -> None:
    next(iter(record.answered("equal")))
    record.events["equal"].reverse()


def overtake(record: Record, kind: str, tried_s: float) -> None:
    """An order passes one that came 3 s before it. Its own first try came `tried_s` before it, and hung up."""
    judge, ahead = Judge(record), dict[tuple[str, int, str], tuple[Json, int]]()
    record.events["fault"] = [it for it in record.of("fault") if it["fault"] != "pause" and "kept_before" not in it]
    record.events["serving"] = []
    for order, lane, n in judge.decided():
        if (early := ahead.get(line := (order["node"], order["life"], lane.part))) and early[1] < n:
            sent, order["t0"] = early[0]["t0"] - tried_s, early[0]["t0"] - 3
            return record.events["order"].append(early[0] | {"code": 0, "answer": None, "t0": sent, "t1": sent + 0.5})
        if all(step["kind"] == kind for step in order["steps"]):
            ahead[line] = order, n
    raise StopIteration


def let_go_of_a_photo(record: Record, plants_lost: int, after_s: float = 1e-4) -> None:
    """The tablet lets go `after_s` after the photo's shift, and then so many plants lose their disks."""
    shift, photo = kept_photo(record)
    never_syncs_again(record, shift)
    for kind in ("halt", "let-go"):
        record.events[kind] = [it for it in record.of(kind) if it["node"] != shift["node"]]
    record.events["let-go"].append({"node": shift["node"], "t": shift["t1"] + after_s})
    stamp = {key: shift[key] for key in ("node", "life", "t0", "t1")}
    record.events["sync"].append(stamp | {"is": "sync", "code": 0, "peer": "plant-0", "why": "load", "answer": None})
    spread = Judge(record).losses.spread_by(shift["t1"])
    own = [it for it in record.of("fault") if "lost_life" in it and (it["t"] < spread or it["node"] == shift["node"])]
    record.events["fault"] = [it for it in record.of("fault") if it not in own]
    for n, plant in enumerate(Judge(record).finals("plant")):
        plant["photos"][photo] = None
        if n < plants_lost:
            lose_disk_after(record, shift | {"node": plant["node"]})


def let_go_of_a_shift(record: Record, plants_lost: int, after_s: float = 1e-4, is_followed: bool = False) -> None:
    """As for a photo. The shift loses its patches on parts that are off the list, or else those on the list."""
    judge, (shift, _) = Judge(record), kept_photo(record)
    lines = [it for it in judge.lines_of(shift) if it and (it["part"] in FOLLOWED) == is_followed]
    let_go_of_a_photo(record, plants_lost, after_s)
    for line in lines:
        del line["source"]


def let_go_of_an_unsent_shift(record: Record) -> None:
    node = kept_photo(record)[0]["node"]
    let_go_of_a_shift(record, plants_lost=2)
    for kind in ("sync", "carried"):
        record.events[kind] = [it for it in record.of(kind) if node not in (it["node"], it["peer"])]


def lose_beside_a_stranded_shift(record: Record, **suffix: object) -> None:
    judge = Judge(record)
    shifts = (it for it in record.answered("record") if it["name"] not in judge.saved_again)
    shift = next(it for it in shifts if len(it["ids"]) > 1 and judge.losses.carriers(it) and all(judge.lines_of(it)))
    for line in filter(None, judge.lines_of(shift)):
        del line["source"]
    whole = {"parts": list({patch["part"] for patch in shift["patches"]}), "entries": len(shift["ids"])}
    judge.rest["statuses"][0]["stranded"] = [whole | {"writer": shift["node"]} | suffix]


def stall_for_one_archive(record: Record) -> None:
    """The plant has long had its disk, and the other archive is sound."""
    stamp = {"node": "plant-0", "t0": 1e12, "t1": 1e12 + 1, "path": "/v1/reading", "retry_after": "1"}
    record.events["fault"].append({"fault": "archive-gone", "places": ["archive-0"], "t": 1e12, "until": 1e12})
    record.events["barrier"].append({"held": True, "whole": True, "healed": 1e11, "t0": 1e11, "t1": 1e11})
    record.events["error"].append(stamp | {"status": 503, "problem": "archive-stalled", "error": "gone"})


def refuse_a_plain_order(record: Record) -> None:
    order = next(it for it in record.of("order") if not it.keys() & {"min_copies", "min_sites"})
    refusal = {"status": 503, "problem": "too-few-copies", "error": "one", "path": "/v1/orders", "retry_after": "1"}
    record.events["error"].append(order | refusal)


def refuse_a_tablets_cursor(record: Record, left_s: float, let_go_s: float) -> None:
    """So long after the cursor was given, a part leaves the list and the tablet lets go."""
    page = next(it for it in reversed(record.of("changes")) if it["node"].startswith("tablet"))
    given = page["t0"]
    record.events["unfollow"] = [*record.of("unfollow"), page | {"t0": given + left_s, "t1": given + left_s}]
    record.events["let-go"].append({"node": page["node"], "t": given + let_go_s})
    record.events["stale"] = [
        *record.of("stale"),
        page | {"t0": given + 9, "t1": given + 9, "cursor_life": page["life"]},
    ]


def forget_beside_a_clone(record: Record) -> None:
    """The plant that runs twice is nobody's keeper."""
    next(status for status in record.of("status") if status.get("keepers"))
    record.events["fault"].append({"fault": "clone", "node": "plant-99", "t": 0})
    deny(record, last_read(record) | {"life": 99, "part": BUSY[0]}, 404)


def leave_a_part_stale(record: Record) -> None:
    next(feed for feed in record.of("feed") if feed["node"].startswith("tablet"))["last"][SHOP[0]]["stale"] = True


# Each name is that of a check, and then what is special about this violation.
BESIDE_EXCUSES: dict[str, Callable[[Record], object]] = {
    "P1 orders: one receipt": lose_a_receipt,
    "P1 orders: later backups": lose_a_receipt_that_backups_have,
    "an answer is its receipt": give_another_reason,
    "P1 shown: nobody wrote it": release_by_nobody,
    "P1 shown: delivered": lose_what_a_tablet_delivered,
    "P1 shown: a component": make_up_a_component,
    "P1 shown: a change": make_up_a_change,
    "P4 basis: a lost head": release_beside_a_hold,
    "P4 basis: 404": deny_a_shown_basis,
    "P1 photos: one plant": keep_a_photo_from_one_plant,
    "P1 photos: revoked later": lose_a_photo_from_before_a_revocation,
    "feed: silent": silence_a_feed,
    "P1 durable: a new disk": deny_a_spread_basis,
    "P1 durable: a kill": forget_at_a_kill,
    "P2 same frontier: 404": deny_at_a_frontier,
    "P8 caught up: a trail": deny_a_trail,
    "P8 caught up: a component": deny_a_component,
    "P3 causes: a named basis": make_up_a_named_basis,
    "P3 whole ticks: a changing list": half_a_tick_on_a_changing_list,
    "equal patches": merge_equal_patches,
    "equal patches: the later value": show_an_earlier_value,
    "turns: a late first try": lambda r: overtake(r, "hold", tried_s=1),
    "turns: a first try that left the queue": lambda r: overtake(r, "lift", tried_s=5),
    "P1 photos: let go with one copy": lambda r: let_go_of_a_photo(r, plants_lost=1),
    "P1 photos: let go earlier": lambda r: let_go_of_a_photo(r, plants_lost=2, after_s=-1),
    "P1 patches: let go with one copy": lambda r: let_go_of_a_shift(r, plants_lost=1),
    "P1 patches: let go earlier": lambda r: let_go_of_a_shift(r, plants_lost=2, after_s=-1),
    "P1 patches: let go unsent": let_go_of_an_unsent_shift,
    "P1 patches: a followed part": lambda r: let_go_of_a_shift(r, plants_lost=2, is_followed=True),
    "P1 carried: other parts are stranded": lambda r: lose_beside_a_stranded_shift(r, parts=["another"]),
    "P1 carried: fewer entries are stranded": lambda r: lose_beside_a_stranded_shift(r, entries=1),
    "errors have a cause: one archive": stall_for_one_archive,
    "errors have a cause: no copies were asked for": refuse_a_plain_order,
    "feed: it had heard that the part left": lambda r: refuse_a_tablets_cursor(r, left_s=-1, let_go_s=2),
    "feed: the part left after the letting go": lambda r: refuse_a_tablets_cursor(r, left_s=3, let_go_s=2),
    "P8 own orders: another plant's clone": forget_beside_a_clone,
    "feed: stale at rest": leave_a_part_stale,
}

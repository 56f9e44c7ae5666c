#!/usr/bin/env python3
"""Shows that each check can fail: planted.py FOLDER..., on records from `run.py --keep`.

Each violation is planted in a fresh copy of the first record that has the calls for it. The check that it is aimed at
must then be broken more often than before. A story also has a right telling, which must not break it.
"""

import argparse
import gc
import inspect
import multiprocessing
import os
import sys
from collections.abc import Callable, Iterable
from pathlib import Path

sys.dont_write_bytecode = True

from check import CHECKS, judged
from check_fresh import freshness, is_release, siblings
from checking import Judge, releases
from lane import Lane, heads
from losses import Losses
from parts import CHANGING_LISTS, LAWS, RECALLS, SHOP, STAMP_FIELD, STAMPED
from planted_excuses import BESIDE_EXCUSES, deny
from planted_rules import BESIDE_RULES, first
from planted_stories import STORIES
from record import Json, Record, load

Plant = Callable[[Record], object]
BOUNDS = (
    "P1 archived",
    "P3 whole shifts",
    "P5 gaps",
    "failures stop releases",
    "feed",
)  # `freshness` makes these if it has a case.


def change(kind: str, test: Callable[[Json], object] = bool, **fields: object) -> Plant:
    return lambda record: first(record, kind, test).update(fields)


def lines(record: Record) -> Iterable[Json]:
    return (line for trail in record.trails.values() for line in trail)


def save_beside_its_copy(record: Record) -> None:
    shift = safe_shift(record)
    patch, id_ = shift["patches"][0], shift["ids"][0]
    record.trails[patch["part"]].append(
        next(x for x in lines(record) if x["id"] == id_) | {"id": "f", "parents": [id_]}
    )
    shift.update(again=True, patches=[patch], ids=["f"])


def later_backups(record: Record) -> None:
    for fault in (fault for fault in record.of("fault") if "kept_before" in fault):
        fault.update(kept_before=fault["t"] - 0.001, kept_life=fault["lost_life"])


def swap_turns(record: Record) -> None:
    """Every tenth order is said to have been sent 3 s earlier."""
    for order in record.answered("order")[::10]:
        order["t0"] -= 3


def stale_components(record: Record) -> None:
    """Each component is shown as it was first read."""
    bases: dict[str, str] = {}
    for read in record.answered("read"):
        bases.setdefault(read["part"], read["basis"])
    for deep in record.of("deep"):
        for part, held in deep["answer"]["parts"].items():
            if held and part != deep["part"]:
                held["basis"] = bases[part]


def saved_once(record: Record) -> Iterable[Json]:
    again = Judge(record).saved_again
    return (shift for shift in record.answered("record") if shift["name"] not in again)


def safe_shift(record: Record) -> Json:
    losses = Losses(record)
    return next(shift for shift in saved_once(record) if len(shift["ids"]) > 500 and not losses.shift(shift))


def drop(record: Record, doomed: Callable[[Json], bool]) -> None:
    for trail in record.trails.values():
        trail[:] = [line for line in trail if not doomed(line)]


def lose_shift(record: Record, carried: bool = False) -> None:
    shift = next(filter(Losses(record).carriers, saved_once(record))) if carried else safe_shift(record)
    for line in lines(record):
        if line.get("source", "").startswith(f"{shift['name']}#"):
            del line["source"]


def lose_order(record: Record) -> None:
    key = next(order["key"] for order in record.answered("order")[500:] if order["answer"]["copies"] > 2)
    drop(record, lambda line: line.get("key") == key)


def latest_reads(record: Record, role: str, part: str = "BUSY/0") -> list[Json]:
    reads = record.answered("read")
    return [read for read in reads if read["part"] == part and read["latest"] and read["node"].startswith(role)]


def stale_read(record: Record, after_wipe: bool) -> None:
    late = next(read for read in reversed(latest_reads(record, "plant")) if read["node"] == "plant-0")
    deny(record, late | {"life": 99} if after_wipe else late, 404)


def half_a_tick(record: Record, from_a_tablet: bool) -> None:
    others = siblings(Judge(record))["BUSY/0"]
    reads = latest_reads(record, "tablet" if from_a_tablet else "plant")
    read = next(it for it in reversed(reads) if it["node"] not in CHANGING_LISTS)
    deny(record, read | {"part": others[min(others)][0][0].part}, 404)
    met = {"node": read["node"], "peer": "tablet-0", "t0": read["t0"], "t1": read["t1"], "answer": None, "code": 0}
    record.events["sync"] += [met | {"why": "load"}] if from_a_tablet else []


def repeated_read(record: Record) -> Json:
    return next(read for read in reversed(record.answered("read")) if read["asked"] and read["laws"] == LAWS)


def accept(reason: str, outcome: Json) -> Plant:
    def plant(record: Record) -> None:
        refused = (line for line in lines(record) if line.get("reason") == reason and line["part"].startswith("SH"))
        key = next(line["key"] for line in refused if line["step"] == 0)
        for receipt in (line for line in lines(record) if line.get("reason") == reason and line["key"] == key):
            receipt.update(verdict="accepted", outcomes=[outcome], step=None)

    return plant


def only_on_a_tablet(record: Record) -> None:
    order = record.answered("order")[-1]
    part, basis = next(iter(order["answer"]["bases"].items()))
    del record.trails[part][Lane(part, record.trails[part]).index[heads(basis)[0]]]


def final(record: Record, node: str) -> Json:
    return first(record, "final", lambda final: final["node"] == node)


def a_tablets_ids(record: Record) -> list[str]:
    ids: list[str] = first(record, "final", lambda final: final.get("dropped") == [])["ids"]["BUSY/0"]
    return ids


def last_release(record: Record, test: Callable[[Json, Lane, int], object]) -> tuple[Json, Lane, int]:
    decided = reversed(list(Judge(record).decided()))
    return next(it for it in decided if releases(it[0]) and not it[0].get("allow_stale") and test(*it))


def blind_release(record: Record) -> None:
    _, lane, n = last_release(record, lambda _, lane, n: lane.part == "BUSY/0")
    lane.lines[lane.index[lane.lines[n]["parents"][0]]]["parents"] = []
    early = latest_reads(record, "plant")[0]
    record.events["read"] += [early | {"node": final["node"], "life": 99} for final in record.of("final")]


def cut_off_release(record: Record) -> None:
    order = last_release(record, lambda *_: True)[0]
    record.events["fault"].append({"fault": "split", "t": order["t0"] - 9, "until": 1e12, "side": [order["node"]]})
    record.events["fault"][-1]["rest"] = [final["node"] for final in record.of("final")]


def release_by_half(record: Record) -> None:
    """Exactly half of the plants are in reach."""
    order = last_release(record, lambda *_: True)[0]
    others = [it["node"] for it in Judge(record).finals("plant") if it["node"] != order["node"]]
    side = [order["node"], *others[: (len(others) - 1) // 2]]
    split = {"fault": "split", "t": order["t0"] - 0.001, "until": order["t1"] + 0.001}
    record.events["fault"].append(split | {"side": side, "rest": [name for name in others if name not in side]})


def sites_across_a_split(record: Record) -> None:
    order = next(it for it, _, _ in Judge(record).decided() if it["answer"]["sites"] == 2)
    sites = Losses(record).sites
    side = [name for name, site in sites.items() if site == sites[order["node"]]]
    split = {"fault": "split", "t": order["t0"] - 0.001, "until": order["t1"] + 0.001}
    record.events["fault"].append(split | {"side": side, "rest": [name for name in sites if name not in side]})


def one_site_in_a_calm(record: Record) -> None:
    first(record, "calm")
    for order in record.answered("order"):
        order["answer"]["sites"] = 1


def release_over_failure(record: Record) -> None:
    order, lane, _ = last_release(record, lambda order, *_: is_release(order) and not order["retry"])
    shift = next(it for it in record.answered("record") if it["t1"] < order["t0"] - 2)
    flag = {"id": "f" * 64, "height": 10**6, "parents": [], "writer": "", "kind": "flag", "part": lane.part}
    lane.lines.append(flag | {"source": "planted"})
    record.events["record"].append(shift | {"patches": [flag | {"source": "planted"}], "ids": [flag["id"]]})
    sync = {"t0": shift["t1"] + 0.1, "t1": shift["t1"] + 0.2, "peer": order["node"], "peer_life": order["life"]}
    record.events["sync"].append(record.answered("sync")[0] | sync | {"node": shift["node"], "life": shift["life"]})


def forget_voids(record: Record, field: str) -> None:
    """With `recall` they become voids of another gauge. Any other field is left out of them."""
    for step in (step for line in lines(record) for step in line.get("steps", []) if "recall" in step):
        if field == "recall":
            step["gauge"] = "another"
        else:
            step.pop(field, None)


def forget_revocation(record: Record) -> None:
    first(record, "sync", lambda sync: sync["why"] == "revoked")
    for line in (line for line in lines(record) if line.get("key", "").startswith("revocation/")):
        line["key"] = "twinlaw/recall/"


def adopt_sound_run(record: Record) -> None:
    step = next(step for line in lines(record) for step in line.get("steps", []) if step["kind"] == "piece")
    step["writer"] = first(record, "member", lambda member: member["node"] == "tablet-bulk")["writer"]


def status(record: Record) -> Json:
    statuses: list[Json] = record.of("rest")[0]["statuses"]
    return statuses[0]


def late_order(test: Callable[[Json], object], **fields: object) -> Plant:
    return lambda record: next(order for order in reversed(record.answered("order")) if test(order)).update(fields)


def is_patient(order: Json) -> bool:
    return bool(order["key"].startswith("patient-"))


def every(kind: str, test: Callable[[Json], object], **fields: object) -> Plant:
    return lambda record: [it.update(fields) for it in [first(record, kind, test), *filter(test, record.of(kind))]]


def old_retries_act(record: Record) -> None:
    first(record, "archive-command")
    for order in (it for it in record.answered("order") if it["retry"]):
        order["answer"]["tick"] = "0"


def lose_archived_photos(record: Record) -> None:
    """Every plant lacks them, as if their promised copies had been destroyed."""
    for final in record.of("final"):
        final["photos"] |= dict.fromkeys(first(record, "photos-archived")["photos"])


def load_twice(record: Record) -> None:
    trail = record.trails[first(record, "load", lambda load: load["part"] in record.trails)["part"]]
    trail.append(trail[0] | {"id": "f"})


def lot_holds(record: Record) -> list[Json]:
    first(record, "dry")
    return [it for line in lines(record) for it in line.get("steps", []) if it["kind"] == "hold" and "having" in it]


def forget_lot_holds(record: Record) -> None:
    for hold in lot_holds(record):
        del hold["having"], hold["recall"]


def release_lots(record: Record) -> None:
    first(record, "dry")
    for order in (it for it in record.answered("order") if it["key"].startswith("recall-H-")):
        order["answer"]["verdict"] = "accepted"


def has_part(prefix: str) -> Callable[[Json], bool]:
    return lambda call: (call.get("part") or call["key"]).startswith(prefix)


def whole_stream(record: Record) -> Json:
    return first(record, "stream", lambda it: it.get("has_ended") and len(it["said"]) == len(it["due"]) > 2)


def first_stream(record: Record) -> Json:
    """Its plant decided each of its lines, and two of them are about one part."""
    decided = {(order["key"], order["t0"]) for order, _, _ in Judge(record).decided()}
    streams = (it for it in record.answered("stream") if all((o["key"], o["t0"]) in decided for o in it["orders"]))
    return next(it for it in streams if len(it["orders"]) > 4 and not it["orders"][0]["retry"])


def stamped_lines(record: Record) -> list[Json]:
    found = [line for line in lines(record) if line["part"].startswith(STAMPED)]
    next(line for line in found if line.get("stamps"))
    return found


def restamp(change: Callable[[Json], object]) -> Plant:
    def plant(record: Record) -> None:
        for holder in (it for line in stamped_lines(record) for it in [line, *line.get("steps", [])] if "stamp" in it):
            change(holder["stamp"])

    return plant


def forget_withdrawals(record: Record) -> None:
    steps = (it for line in stamped_lines(record) for it in line.get("steps", []))
    holds = [step for step in steps if STAMP_FIELD in step.get("having", {})]
    for hold in [next(iter(holds)), *holds[1:]]:
        del hold["having"], hold["recall"]


def end_released_with_no_stamp(record: Record) -> None:
    part = next(part for part, it in Judge(record).last.items() if part.startswith(STAMPED) and it.status == "released")
    for line in record.trails[part]:
        line.pop("stamps", None)


def a_kept_file(record: Record) -> Json:
    judge = Judge(record)
    loads = (it for it in record.answered("file-load") if it["photo"] and not judge.lanes[it["part"]].pieces)
    return next(
        line
        for it in loads
        for line in judge.lanes[it["part"]].lines
        if line.get("fields", {}).get("file_name") == it["file_name"]
    )


def decide_a_key_again(record: Record) -> None:
    receipt = next(line for line in record.trails[SHOP[0]] if line["kind"] == "receipt")
    record.trails[SHOP[0]].append(receipt | {"id": "f", "parents": [receipt["parents"][0], receipt["id"]]})


def hold_for_half_a_move(record: Record) -> None:
    """No move of that component is a piece."""
    submission, receipt = (line | {"key": "adoption/move/planted"} for line in record.trails[SHOP[0]][:2])
    hold = {"kind": "hold", "part": SHOP[0], "text": "an order installed or removed BUSY/0 here"}
    record.trails[SHOP[0]] += [submission | {"id": "e", "steps": [hold]}, receipt | {"id": "f", "parents": ["e"]}]


def list_the_recalls(record: Record) -> None:
    first(record, "search", lambda it: not it["query"])["rows"].append({"part": RECALLS, "status": "in-work"})


def list_another_status(record: Record) -> None:
    listing = first(record, "listing", lambda it: it["rows"])
    record.events["listing"].append(listing | {"rows": [row | {"status": "another"} for row in listing["rows"]]})


def pass_a_change(record: Record) -> None:
    """An order that was rejected as `changed` is said to have been accepted."""
    refused = (
        line for line in lines(record) if line.get("reason") == "changed" and line["key"].startswith("contender")
    )
    next(refused).update(verdict="accepted", outcomes=[{"replaces": [], "ends": []}], step=None)


RELEASED = {"replaces": [], "revisions": [], "covers": [], "changes": 0}
PLANTED: dict[str, Plant] = (
    BESIDE_EXCUSES
    | BESIDE_RULES
    | {
        "a stream answers each line": lambda r: whole_stream(r)["said"].pop(),
        "a stream answers each line: in order": lambda r: whole_stream(r)["said"].reverse(),
        "a stream answers each line: a sound line": lambda r: whole_stream(r).update(malformed=[-1, *range(99)]),
        "a stream keeps its turn": lambda r: first_stream(r)["orders"].reverse(),
        "a stream keeps its turn: a refusal": lambda r: first_stream(r)["orders"][1].update(is_behind_a_refusal=True),
        "P8 release: a stale stamp": restamp(lambda stamp: stamp.update(evidence="0")),
        "P8 release: one person": restamp(lambda stamp: stamp["warrants"][-1].update(key="0")),
        "P8 release: a missing stamp": restamp(lambda stamp: stamp.update(role="inspector")),
        "stamps are listed": lambda r: next(it for it in stamped_lines(r) if it.get("stamps"))["stamps"].pop(),
        "stamps back a release": end_released_with_no_stamp,
        "lot held: a withdrawal": forget_withdrawals,
        "finalising waits for old plants": change("finalising", lambda it: it["old"], exit=0),
        "finalising waits for old plants: undone": lambda r: (
            first(r, "finalising") and status(r).update(finalised=False)
        ),
        "laws 6: before finalising": lambda r: first(r, "finalising") and r.answered("read")[0].update(laws=LAWS),
        "a load names its file": lambda r: a_kept_file(r)["fields"].update(file_name="another"),
        "a load names its file: other bytes": lambda r: a_kept_file(r)["fields"].update(file_sha256="0"),
        "a load names its file: it is not kept": lambda r: a_kept_file(r).pop("attachment"),
        "keys: decided again": decide_a_key_again,
        "verdicts: expect": pass_a_change,
        "P2 one hash: a reading's": change("read", lambda it: it["code"] == 200, hash="0"),
        "P4 basis: another than was asked for": change("read", lambda it: it["code"] == 200, asked="another"),
        "P4 basis: a patch beyond it": lambda r: r.answered("read")[0]["shows"].update(entries=10**6),
        "P4 basis: other pieces": lambda r: r.answered("read")[0]["shows"].update(pieces=["77"]),
        "P8 release: an open finding": accept("open-finding", RELEASED),
        "listings: an old status": lambda r: first(r, "search", lambda it: it["rows"])["rows"][0].update(status="old"),
        "P2 replay: refused": change("export", exit=1),
        "P5 refused: the sound half": lambda r: r.trails.update({"FORGED/half": []}),
        "P6 ids: another value": lambda r: safe_shift(r)["patches"][0].update(value="0"),
        "P6 ids: another writer": lambda r: safe_shift(r).update(node="tablet-forger"),
        "P7 cost: an idle sync": lambda r: first(r, "idle-sync")["answer"].update(received=1),
        "P8 once: the count": lambda r: status(r).update(entries=1),
        "P8 once: a hold for no half move": hold_for_half_a_move,
        "P8 comes to rest: out of touch": lambda r: status(r).update(out_of_touch_with=["plant-1"]),
        "commands: a restore": change("command", lambda it: it["verb"] == "restore", exit=1),
        "forks: for a while": change("status", forks=[{"name": "tablet-forger"}]),
        "listings: the lane of recalls": list_the_recalls,
        "listings: another status": list_another_status,
        "listings: a page": lambda r: r.of("listing")[-1]["rows"].pop(),
        "uses: a status": lambda r: first(r, "uses", lambda it: it["rows"])["rows"][0].update(status="another"),
        "P1 patches": lose_shift,
        "P1 carried": lambda r: lose_shift(r, carried=True),
        "P1 orders": lose_order,
        "P1 photos": lambda r: first(r, "final", lambda final: final["photos"])["photos"].clear(),
        "P1 durable": lambda r: stale_read(r, after_wipe=False),
        "P1 shown": lambda r: r.trails["BUSY/0"].pop(),
        "P1 only on a tablet": only_on_a_tablet,
        "P2 same basis": lambda r: repeated_read(r).update(sha="0"),
        "P2 same frontier": lambda r: first(r, "framed", lambda it: len(it["shas"]) > 1)["shas"].append("0"),
        "P2 identical": lambda r: final(r, "plant-2")["readings"].update({"BUSY/0": "0"}),
        "P2 only on a tablet": lambda r: a_tablets_ids(r).append("0"),
        "P2 replay": change("replay", sha="0"),
        "P2 verify": change("final", verify={"fault_count": 1, "false_receipt_count": 0}),
        "P3 whole": lambda r: r.trails[safe_shift(r)["patches"][0]["part"]].pop(),
        "P3 whole ticks": lambda r: half_a_tick(r, from_a_tablet=False),
        "P3 ticks from a tablet": lambda r: half_a_tick(r, from_a_tablet=True),
        "P3 probes": change("probe", codes=[200, 200, 404], marked=False),
        "P3 causes": lambda r: r.trails["BUSY/1"].pop(0),
        "P4 basis": lambda r: r.answered("read")[0]["shows"].update(status="released"),
        "P5 refused": change("file", code=200),
        "P5 sound history is taken": change("status", refusals=[{"peer": "plant-1", "reason": "malformed"}]),
        "P6 position": lambda r: r.trails["BUSY/2"][-1].update(height=10**6),
        "P6 ids": lambda r: safe_shift(r)["ids"].reverse(),
        "P7 cost": lambda r: first(r, "sync", lambda s: s["why"] == "nothing-missing")["answer"].update(
            bytes_sent=60_000
        ),
        "P8 caught up": lambda r: stale_read(r, after_wipe=True),
        "P8 own orders": lambda r: stale_read(r, after_wipe=True),
        "P8 once": lambda r: r.trails["BUSY/0"].append(
            next(x for x in r.trails["BUSY/0"] if "source" in x) | {"id": "f"}
        ),
        "P8 release": accept("open-hold", RELEASED),
        "P8 tablets caught up": lambda r: a_tablets_ids(r).pop(),
        "P8 recovers": change("barrier", held=False),
        "P8 comes to rest": change("rest", held=False),
        "P9 not blind": blind_release,
        "P9 in touch": cut_off_release,
        "P9 over half": release_by_half,
        "P1 sites": change("survivor", shown=False),
        "sites": sites_across_a_split,
        "min_sites": late_order(bool, min_sites=9),
        "a second site": one_site_in_a_calm,
        "a site starts": change("site-start", took=False),
        "joins wait": change("joiner", counts=True),
        "all count": lambda r: status(r)["counted_plants"].pop(),
        "a majority releases": late_order(is_patient, code=503, key="majority-0", answer=None),
        "P9 allow_stale": lambda r: last_release(r, lambda *_: True)[0].update(allow_stale=True),
        "P9 out-of-touch": late_order(is_patient, problem="out-of-touch"),
        "nothing written": late_order(is_patient, problem="out-of-touch"),
        "answered": late_order(is_patient, code=0, t0=0, answer=None),
        "cut off": late_order(is_patient, code=503, key="cut-off-0", answer=None),
        "copies": late_order(bool, min_copies=9),
        "keys": change("repeat", lambda call: call["shown"] and call["code"] == 200, same=False),
        "saved only where lacking": save_beside_its_copy,
        "pieces": adopt_sound_run,
        "synced": lambda r: deny(r, first(r, "sync", lambda s: s["why"] == "one-missing") | {"part": "BUSY/0"}, 404),
        "failures stop releases": release_over_failure,
        "verdicts": accept("not-installed", {"replaces": [], "ends": []}),
        "recall stops releases": lambda r: forget_voids(r, "recall"),
        "recall applied": lambda r: forget_voids(r, "recall"),
        "recall voids": lambda r: forget_voids(r, "recall"),
        "recall ends": lambda r: forget_voids(r, "before"),
        "revocation": forget_revocation,
        "read your write": change("read", lambda read: read["wait_ms"], code=409, wait_ms=10**6),
        "deep reads": lambda r: [deep["answer"].update(status="released") for deep in r.of("deep")],
        "paged trails": change("paged", ids="0"),
        "listings": lambda r: first(r, "search", lambda search: search["rows"])["rows"].pop(),
        "uses": lambda r: first(r, "uses")["rows"].append({"part": RECALLS, "status": None, "installed_in": []}),
        "feed": lambda r: first(r, "feed")["last"].pop("BUSY/0"),
        "forks": lambda r: status(r)["forks"].append({"name": "tablet-bulk"}),
        "no false damage": lambda r: status(r)["damage"].append("a lost sector"),
        "error codes": change("error", lambda error: error["status"] == 503, retry_after=None),
        "errors have a cause": change("error", problem="releases-stopped"),
        "answers as described": change("schema", fault="a field is missing"),
        "misuse": change("misuse", code=200, problem=None),
        "commands": change("command", exit=1),
        "says what it awaits": change("status", ready=False, waiting_for=None),
        "asked again": lambda r: r.events.setdefault("asked-again", []).append(r.of("read")[0] | {"code": 503}),
        "backups": later_backups,
        "turns": swap_turns,
        "deep at a basis": lambda r: [it["answer"].update(status=n) for n, it in enumerate(r.of("deep-again"))],
        "P3 deep reads": stale_components,
        "P2 one hash": lambda r: [it.update(hash="0") for it in r.of("hash")],
        "dead neighbour": change("neighbour", ready=False),
        "an old part is not new": every("glance", has_part("OLD/"), shown="absent"),
        "an old retry counts once": old_retries_act,
        "needs no archive": change("order", has_part("OLD/"), problem="archive-stalled"),
        "archives are whole": change("archive-command", exit=3),
        "a photo has its bytes": change("photo", lambda it: it["code"] == 200, sha="0"),
        "an archived photo stays": lose_archived_photos,
        "an archived photo is not denied": every("photo", bool, code=404),
        "plants let go of photos": lambda r: first(r, "archive-command") and status(r).update(photos_unarchived=1),
        "each archive has each photo": change("photo-folder", sound=[]),
        "plants drop": lambda r: first(r, "archive-command") and status(r)["archive"].update(floor_era=0),
        "let go is not good": every("glance", has_part("SPENT/"), shown="in-work"),
        "let go comes back": every("glance", has_part("SPENT/"), problem="deferred"),
        "tablets let go": every("glance", has_part("SPENT/"), problem=None),
        "files count once": load_twice,
        "lot stops releases": release_lots,
        "lot applied": forget_lot_holds,
        "lot held": forget_lot_holds,
        "lot spares the rest": lambda r: lot_holds(r)[0].update(having={"heat": "another"}),
        "a dry run writes nothing": lambda r: first(r, "dry") and r.trails[RECALLS][0].update(by="dry"),
        "an archive's export is whole": every("archived", bool, basis=None),
        "an archive's export is whole: no plant has its basis": change("archived", is_read=False),
        "tables": lambda r: first(r, "table", lambda it: it["rows"])["rows"].pop(),
        "whole tables": lambda r: first(r, "whole-table", lambda it: it["rows"])["rows"].pop(),
        "recall since": lambda r: forget_voids(r, "since"),
        "a dry run is true": every("dry", bool, changes=[]),
    }
)


# Each of these spoils a whole record, which breaks its check only if two things happened to meet in that run.
BY_CHANCE = {
    "an archive's export is whole",  # The run must also have been long.
    *("backups", "turns", "turns: a late first try", "turns: a first try that left the queue"),
    *("recall stops releases", "recall applied", "recall ends", "recall since", "recall exports", "P3 deep reads"),
    *("struck stops releases", "struck stops releases: a plant's lift", "struck held"),
    *("struck spares the rest", "struck spares the rest: a retest", "an old retry counts once"),
}


def check_of(name: str) -> str:
    return name.partition(":")[0]


def times_broken(name: str, is_wrong: bool) -> int | None:
    """None if this record has no call to plant it in."""
    try:
        STORIES[name](RECORD, is_wrong) if name in STORIES else PLANTED[name](RECORD)
    except StopIteration:
        return None
    check = check_of(name)
    makers = [it for it in CHECKS if it in MAKERS.get(check, []) or f'"{check}"' in inspect.getsource(it)]
    if check in BOUNDS:
        makers += [freshness] * (freshness not in makers)
    return len(judged(RECORD, makers or CHECKS).broken[check])


if __name__ == "__main__":
    gc.disable()
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folders", nargs="+", type=Path)
    parser.add_argument(
        "--only", action="append", choices=[*PLANTED, *STORIES], metavar="NAME", help="plant just these"
    )
    parser.add_argument("--if-possible", action="store_true", help="pass over those for which no record has the calls")
    options = parser.parse_args()
    names = options.only or [*STORIES, *PLANTED]
    waiting, tried, unplanted, unfair = names, set[str](), set[str](), set[str]()
    for folder in options.folders:
        RECORD = load(folder)
        before = judged(RECORD)
        MAKERS = before.makers
        unplanted |= before.cases.keys() - map(check_of, [*PLANTED, *STORIES])
        tellings = [(name, True) for name in waiting] + [(name, False) for name in waiting if name in STORIES]
        with multiprocessing.get_context("fork").Pool(
            min(16, len(os.sched_getaffinity(0))), maxtasksperchild=1
        ) as pool:
            counts = dict(zip(tellings, pool.starmap(times_broken, tellings, 1), strict=True))
        tried |= {name for (name, _), count in counts.items() if count is not None}
        broken = {it for it, count in counts.items() if (count or 0) > len(before.broken[check_of(it[0])])}
        unfair |= {name for name, is_wrong in broken if not is_wrong}
        if not (waiting := [name for name in waiting if (name, True) not in broken]):
            break
    by_chance = [name for name in waiting if name in tried & BY_CHANCE]
    tried = (tried | STORIES.keys()) - BY_CHANCE
    missed, unfit = [name for name in waiting if name in tried], [name for name in waiting if name not in tried]
    print(f"caught {len(names) - len(waiting)} of {len(names)} planted violations; missed {missed}")
    print(f"planted and not caught, perhaps for want of a coincidence: {by_chance}")
    print(f"these records lack the calls for: {[name for name in unfit if name not in by_chance]}")
    print(f"right tellings that broke their check: {sorted(unfair)}")
    print(f"checks with no planted violation: {sorted(unplanted)}")
    sys.exit(bool(missed or unfit and not options.if_possible or unplanted or unfair))

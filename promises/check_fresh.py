"""P1, P3, P8 and P9: no answer may lack what was already promised to be at its node."""

import math
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterator
from functools import reduce
from itertools import pairwise
from typing import NamedTuple

from checking import Judge, parts_of, place, releases, stays_queued, true_time
from lane import Lane, bits, heads
from laws import State
from parts import CHANGING_LISTS, CROWD, FOLLOWED, FOLLOWS_ALL
from record import Json

Promise = tuple[object, ...]  # The check's name, and whom it binds.
TOUCH_S, BEHIND_S, FETCH_S, WARM_S = 5, 0.99, 0.49, 2
LET_GO_S = 0.5  # How far the letting go may be from its line in the log, and from the stamps of the calls around it.
STUCK_SPREADS_S = 5  # By then every plant in reach has a copy of a suffix that one of them has deferred.
LETS_GO = "lets go"
CHANGES = ("join", "retire", "replace", "revoke")  # The faults that change who counts.


class Moment(NamedTuple):
    """From `time` on `promise` covers `entries`, and all that `source` did. With no promise, an answer is judged."""

    time: float
    promise: Promise | None
    entries: int
    call: Json
    source: Promise | None = None


def sights(judge: Judge) -> Iterator[tuple[Lane, Json, int]]:
    """Each answer that shows a part's heads at one node, if those are in the final history."""
    shown = [
        (read["part"], read, heads(read["basis"]) if read["code"] == 200 else [])
        for read in judge.record.of("read")
        if read["latest"] and read["code"] in (200, 404)
    ]
    for deep in (deep for deep in judge.record.of("deep") if deep["node"].startswith("plant")):
        shown += [(part, deep, heads(it["basis"]) if it else []) for part, it in deep["answer"]["parts"].items()]
    for order in judge.record.answered("order"):
        shown += [(part, order, heads(basis)) for part, basis in order["answer"]["bases"].items()]
    shown += [(trail["part"], trail, trail["heads"]) for trail in judge.record.of("trail")]
    for page in (it for it in judge.record.of("changes") if it["node"].startswith("plant")):
        # Like a retry, a page may give an earlier basis than the latest.
        shown += [(it["part"], page | {"retry": True}, heads(it["basis"])) for it in page["changes"]]
    given: set[str] = set()
    for shift in sorted(judge.record.answered("record"), key=lambda shift: shift["t1"]):
        last = {patch["part"]: id_ for patch, id_ in zip(shift["patches"], shift["ids"], strict=True)}
        for part, id_ in (item for item in last.items() if item[0][0].isupper()):
            # A call that is saved again keeps its earlier ids in the lanes that have it.
            shown.append((part, shift | {"retry": True} if shift.get("again") and id_ in given else shift, [id_]))
        given.update(last.values())
    for part, call, ids in sorted(shown, key=lambda sight: sight[1]["t1"]):
        if (entries := judge.lanes[part].under(ids)) is not None:
            yield judge.lanes[part], call, entries


class Shown:
    """All that each life of a node had shown of a part, over time."""

    def __init__(self, judge: Judge) -> None:
        self.rows = defaultdict[tuple[str, int, str], list[tuple[float, int]]](list)
        for lane, call, entries in sights(judge):
            rows = self.rows[call["node"], call["life"], lane.part]
            rows.append((call["t1"], entries | (rows[-1][1] if rows else 0)))

    def before(self, node: str, life: int, part: str, time: float) -> int:
        rows = self.rows.get((node, life, part), [])
        count = bisect_left(rows, time, key=lambda row: row[0])
        return rows[count - 1][1] if count else 0


def is_release(call: Json) -> bool:
    return call["is"] == "order" and releases(call) and call["answer"]["verdict"] == "accepted"


def must_build_on(lane: Lane, call: Json) -> int:
    """A receipt may leave out patches that are still spreading, but a release never a failure."""
    if call["is"] == "order":
        return lane.kinds["receipt"] | (lane.kinds["fail"] if is_release(call) else 0)
    return -1


def settled_repeats(lane: Lane, entries: int, lacking: int) -> int:
    """The failures among `lacking` for which another copy under `entries` stands."""
    copies = [n for n in bits(lacking) if "source" in lane.lines[n]]
    copies = [n for n in copies if any(entries >> m & 1 for m in lane.sourced[lane.lines[n]["source"]])]
    whole = State(lane, with_pasts(lane, entries | lacking)) if copies else None
    return sum(1 << n for n in copies if whole and lane.lines[n]["id"] in whole.repeated_findings)


def with_pasts(lane: Lane, entries: int) -> int:
    return reduce(int.__or__, (lane.pasts[n] for n in bits(entries)), 0)


def judge_against_all(judge: Judge, lane: Lane, call: Json, entries: int, held: int) -> None:
    """A release that leaves out patches which its plant held must be right with all of them too."""
    if held & ~entries & lane.kinds["patch"] and call["steps"][-1] == {"kind": "release", "part": lane.part}:
        whole = State(lane, entries | with_pasts(lane, held & ~entries & lane.kinds["patch"]))
        told = f"{place(call)} left out patches that its plant held, and {lane.part} reads {whole.status} with them"
        judge.demand("failures stop releases", whole.status == "released", told)


def is_blind_hold(judge: Judge, lane: Lane, call: Json, entries: int, last: Json | None) -> bool:
    """spec/archive.md: a hold builds on nothing if its part is old, and cannot be fetched in time.

    `last` is the plant's latest answer that showed the part's history. A part that has just been shown needs no fetch.
    """
    if call["is"] != "order" or not judge.has_archives or entries.bit_count() != 2:
        return False
    written = true_time(judge, lane.among(entries)[-1]["at"])
    is_stalled = judge.losses.archives_failed(call) or written - call["t0"] > FETCH_S
    starts = (it["t"] for it in judge.record.of("serving") if it["node"] == call["node"])
    is_warm = last and written - WARM_S < last["t0"] and last["t1"] < call["t0"]
    is_warm = last and is_warm and not any(last["t0"] < start < written for start in starts)
    return is_stalled and not is_warm and all(step["kind"] == "hold" for step in call["steps"])


def is_followed(judge: Judge, node: str, part: str, since: float, until: float) -> bool:
    """The part was surely on the tablet's list for all of that time."""
    if part not in FOLLOWED or node not in CHANGING_LISTS and not node.startswith(CROWD):
        return part in FOLLOWED
    lists = [it for it in judge.record.of("follow") if it["node"] == node and it["t0"] < until]
    lists = lists[max(0, sum(it["t1"] < since for it in lists) - 1) :]
    is_lost = not lists or any(it["node"] == node and lists[0]["t0"] < it["t"] < until for it in judge.losses.lost)
    return not is_lost and all(it["dropped"] is not None and part not in it["dropped"] for it in lists)


def is_current(judge: Judge, call: Json, part: str) -> bool:
    """The node's list never lacked the part, or a plant has served the part since it last joined the list."""
    # A clone begins with the lanes that its origin had dropped.
    if not call["node"].startswith((*CHANGING_LISTS, CROWD)):
        return True
    syncs = (
        it for it in judge.losses.syncs if (it["is"], it["node"], it["life"]) == ("sync", call["node"], call["life"])
    )
    served = [it["t0"] for it in syncs if it["peer"].startswith("plant") and it["t1"] < call["t0"]]
    return bool(served) and is_followed(judge, call["node"], part, max(served), call["t1"])


def lettings_go(judge: Judge) -> Iterator[Json]:
    """Those in the tablets' logs, those that a kill kept from a log, and those that a restored copy may have caught."""

    def logged(node: str, since: float, until: float) -> int:
        return sum(it["node"] == node and since < it["t"] < until for it in judge.record.of("let-go"))

    yield from judge.record.of("let-go")
    yield from (it for it in judge.record.of("halt") if it["new_stores"] > logged(it["node"], it["started"], it["t"]))
    yield from (it for it in judge.losses.lost if logged(it["node"], it.get("kept_before") or it["t"], it["t"]))


def of_budgets(judge: Judge, timelines: dict[str, list[Moment]]) -> None:
    """A tablet that lets go owes nothing more of the parts that it does not follow."""
    events = list(lettings_go(judge))
    for part, timeline in timelines.items():
        nodes = {moment.call["node"] for moment in timeline if not moment.promise}
        for event in (it for it in events if it["node"] in nodes):
            since, until = event["t"] - LET_GO_S, event["t"] + LET_GO_S
            if not is_followed(judge, event["node"], part, since, until):
                for n, it in enumerate(timeline):  # A call that was under way may have been served afterwards.
                    if not it.promise and it.call["node"] == event["node"] and it.time <= since < it.call["t1"]:
                        timeline[n] = it._replace(time=event["t"])
                timeline.append(Moment(since, (LETS_GO, event["node"]), 0, event | {"until": until}))


def siblings(judge: Judge) -> dict[str, dict[int, list[tuple[Lane, int]]]]:
    """For each receipt that is not a piece, the same order's receipts in other lanes."""
    orders, found = defaultdict(list), defaultdict[str, dict[int, list[tuple[Lane, int]]]](dict)
    for lane in (judge.lanes[part] for part in FOLLOWED):
        for n in bits(lane.kinds["receipt"] & ~lane.pieces):
            orders[tuple(lane.lines[n][field] for field in ("order", "writer", "at"))].append((lane, n))
    for receipts in (receipts for receipts in orders.values() if len(receipts) > 1):
        for lane, n in receipts:
            found[lane.part][n] = [other for other in receipts if other[0] is not lane]
    return found


def of_answers(judge: Judge, timelines: dict[str, list[Moment]]) -> None:
    losses, others, shown = judge.losses, siblings(judge), defaultdict[tuple[str, int, str], int](int)
    last: dict[tuple[str, str], Json] = {}
    for lane, call, entries in sights(judge):
        node, life, timeline = call["node"], call["life"], timelines[lane.part]
        if is_blind_hold(judge, lane, call, entries, last.get((node, lane.part))):
            judge.notes["holds that saw none of an old part"] += 1
        elif not call.get("retry"):  # A retry may be answered with the first receipt's basis.
            last[node, lane.part] = call
            timeline.append(Moment(call["t0"], None, entries, call))
        timeline.append(Moment(call["t1"], ("P1 durable", node, life), entries, call))
        copied = call["is"] == "order" and call["answer"]["copies"] > 1 and not losses.order(call)
        if copied and not losses.is_not_awaited(call):
            timeline.append(Moment(call["t1"], ("P8 own orders", node), entries, call))
        if copied or node.startswith("plant") and not losses.shown(call):
            timeline.append(Moment(losses.spread_by(call["t1"]), ("P8 caught up", "plant"), entries, call))
        if is_current(judge, call, lane.part):
            new, shown[node, life, lane.part] = entries & ~shown[node, life, lane.part], entries
            for other, m in (sibling for n in bits(new) for sibling in others[lane.part].get(n, [])):
                if is_current(judge, call, other.part):
                    timelines[other.part].append(Moment(call["t1"], ("P3 whole ticks", node, life), 1 << m, call))
    for order, lane, n in judge.releases:  # These include retries, and calls that got no answer.
        timelines[lane.part].append(Moment(order["t0"], None, lane.pasts[n], order))
    for read in judge.record.of("read"):
        if read["code"] == 409 and read["asked"] and (state := judge.state(read["part"], read["asked"])):
            timelines[read["part"]].append(Moment(read["t0"], None, state.entries, read))


def of_syncs(judge: Judge, timelines: dict[str, list[Moment]]) -> None:
    syncs = [sync for sync in judge.losses.syncs if sync["peer"].startswith("plant") and sync["peer_life"] is not None]
    for n, sync in enumerate(sync for sync in syncs if sync.get("dropped") is not None):
        for part in set(FOLLOWED) - set(sync["dropped"]):
            plant, tablet = ("P1 durable", sync["peer"], sync["peer_life"]), ("synced", sync["node"], sync["life"])
            timelines[part] += [Moment(sync["t0"], (n,), 0, sync, plant), Moment(sync["t1"], tablet, 0, sync, (n,))]
    shelved = [sync for sync in judge.record.of("sync") if "a cause is missing: entry" in sync.get("error", "")]
    syncs += [sync for sync in shelved if sync["error"].startswith(f"deferred: by {sync['peer']}:")]
    for shift in judge.record.answered("record"):
        lines = [line for line in judge.lines_of(shift) if line and line["part"][0].isupper()]
        for line in (line for line in lines if line and (line.get("verdict") == "fail" or line["kind"] == "flag")):
            entry = 1 << judge.lanes[line["part"]].index[line["id"]]
            for sync in judge.losses.after(shift, syncs):
                promise = ("failures stop releases", sync["peer"], sync["peer_life"])
                timelines[line["part"]].append(Moment(sync["t1"], promise, entry, sync))
                if sync["code"] != 200:
                    timelines[line["part"]].append(
                        Moment(sync["t1"] + STUCK_SPREADS_S, (*promise, "stuck"), entry, sync)
                    )


def has_everything(node: str) -> bool:
    return node.startswith("plant") or node == FOLLOWS_ALL


def of_chains(judge: Judge, timelines: dict[str, list[Moment]]) -> None:
    """P3 and P5: a plant that shows a patch shows its whole shift, and all that its tablet had acknowledged before on that disk."""
    chains, origins = defaultdict[tuple[str, int], list[Json]](list), dict[str, Json]()
    for shift in sorted(judge.record.answered("record"), key=lambda shift: shift["t1"]):
        if shift["name"] not in judge.saved_again:
            chains[shift["node"], shift["life"]].append(shift)
            origins |= dict.fromkeys(shift["ids"], shift)
    for shift in (it for it in judge.record.of("record") if not it["ids"] and it["name"] not in judge.saved_again):
        if all(lines := judge.lines_of(shift)):
            ids = [line["id"] for line in lines if line]
            origins |= dict.fromkeys(ids, shift | {"ids": ids})
    adopted = first_adoptions(judge)
    seen, reached, owed = defaultdict[object, int](int), defaultdict[object, int](int), set[tuple[object, str]]()
    for lane, call, entries in sights(judge):
        if call["is"] not in ("read", "trail", "changes") or not has_everything(call["node"]):
            continue
        reader = call["node"], call["life"]
        new, seen[reader, lane.part] = entries & ~seen[reader, lane.part], entries | seen[reader, lane.part]
        new &= ~lane.marked(entries) if new & lane.pieces else -1
        shifts = (origins.get(line["id"]) for line in lane.among(new & lane.kinds["patch"]))
        for shift in {it["name"]: it for it in shifts if it}.values():
            writer = shift["node"], shift["life"]
            is_unbroken = call["t1"] < adopted.get(shift["node"].removesuffix("-clone"), math.inf)
            count = bisect_left(chains[writer], shift["t0"], key=lambda it: it["t1"]) if is_unbroken else 0
            earlier, reached[reader, writer] = (
                chains[writer][reached[reader, writer] : count],
                max(count, reached[reader, writer]),
            )
            for check, each in [("P3 whole shifts", shift), *(("P5 gaps", it) for it in earlier)]:
                if (reader, each["name"]) not in owed:
                    owed.add((reader, each["name"]))
                    for part, id_ in {
                        it["part"]: id_ for it, id_ in zip(each["patches"], each["ids"], strict=True)
                    }.items():
                        if part in timelines and (n := judge.lanes[part].index.get(id_)) is not None:
                            timelines[part].append(Moment(call["t1"], (check, *reader), 1 << n, call))


def first_adoptions(judge: Judge) -> dict[str, float]:
    """For each writer, when something of it was first marked as a piece."""
    lanes = (lane for lane in judge.lanes.values() if lane.kinds["accepted"])
    marks = (step for lane in lanes for step in lane.effects(lane.all) if step["kind"] == "piece")
    times = sorted(((true_time(judge, step["at"]), judge.names[step["writer"]]) for step in marks), reverse=True)
    return {name: time for time, name in times}


def of_new_disks(judge: Judge, timelines: dict[str, list[Moment]]) -> None:
    """A wiped or restored plant has all that every other plant had shown, and what an archive had when every plant was lost."""
    losses, shown = judge.losses, Shown(judge)
    for loss in (it for it in losses.lost if it["node"].startswith("plant") and it["fault"] != "wide"):
        plant, time, life = loss["node"], loss["t"], loss["lost_life"] + 1
        ready = min((it["t1"] for it in judge.reach.served[plant] if it["life"] == life), default=math.inf)
        others = [(name, losses.life_at(name, time)) for name in judge.reach.plants(time) - {plant}]
        if all(losses.life_at(name, ready) == its_life for name, its_life in others) and judge.reach.is_steady(
            time, ready
        ):
            for part, timeline in timelines.items():
                entries = reduce(int.__and__, (shown.before(*other, part, time) for other in others))
                timeline += [Moment(time, ("P8 caught up", plant, life), entries, loss)] if entries else []
    for event in (it for it in judge.record.of("in-archive") if it["basis"] and it["is_owed_at_once"]):
        entries = judge.lanes[event["part"]].under(heads(event["basis"])) or 0
        timelines[event["part"]].append(Moment(event["t"], ("P1 archived", "plant"), entries, event))


def of_restores(judge: Judge, timelines: dict[str, list[Moment]]) -> None:
    """A backup or an image has all that its node had acknowledged or shown before it was begun."""
    for n, fault in enumerate(fault for fault in judge.losses.lost if "kept_life" in fault):
        kept, restored = ("P1 durable", fault["node"], fault["kept_life"]), ("backups", fault["node"])
        for timeline in timelines.values():
            timeline.append(Moment(fault["kept_before"], ("copy", n), 0, fault, kept))
            timeline.append(Moment(fault["t"], (*restored, fault["lost_life"] + 1), 0, fault, ("copy", n)))


def of_cursors(judge: Judge, timelines: dict[str, list[Moment]]) -> None:
    """spec/api.md: a wiped plant that takes an old cursor has all that its feed had shown up to that cursor."""
    record = judge.record
    for call in (it for it in record.of("old-cursor") if it["node"].startswith("plant")):
        node, loss = call["node"], judge.losses.began_with(call["node"], call["life"])
        if not loss or loss["fault"] != "wipe":
            continue
        listings = (it["t1"] for it in record.of("stale") + record.of("feed-begun") if it["node"] == node)
        since = max((time for time in listings if time < call["t1"]), default=0)
        pages = (it for it in record.of("changes") if it["node"] == node and it["life"] < call["life"])
        last = {it["part"]: it["basis"] for page in pages if since < page["t1"] for it in page["changes"]}
        for part, basis in last.items():
            entries = judge.lanes[part].under(heads(basis))
            judge.demand("feed", entries is not None, f"{place(call)} took a cursor that showed a lost entry of {part}")
            timelines[part].append(Moment(call["t1"], ("feed", node, call["life"]), entries or 0, call))


def binding(judge: Judge, call: Json) -> list[Promise]:
    node, life = call["node"], call["life"]
    promises: list[Promise] = [("P1 durable", node, life), ("P3 whole ticks", node, life), ("backups", node, life)]
    promises += [("P3 whole shifts", node, life), ("P5 gaps", node, life)] * has_everything(node)
    if not node.startswith("plant"):
        return [*promises, ("synced", node, life)]
    if is_release(call):
        # A plant that starts must copy what is stuck first, so its own trouble is no excuse.
        sound = judge.reach.plants(call["t0"]) - judge.reach.around(node, call["t0"], call["t1"])
        sound = sound if judge.reach.is_plain(call["t0"], call["t1"]) else set()
        promises += [("failures stop releases", it, judge.losses.life_at(it, call["t1"]), "stuck") for it in sound]
        promises.append(("failures stop releases", node, life))
    if call["is"] != "order" or is_release(call):  # A hold never waits for a search.
        promises.append(("P1 archived", "plant"))
    return [
        *promises,
        ("feed", node, life),
        ("P8 caught up", node, life),
        ("P8 caught up", "plant"),
        ("P8 own orders", node),
    ]


def took_from_a_tablet(judge: Judge, call: Json) -> bool:
    """The tablet has met another since it last synced with a plant."""
    syncs = [sync for sync in judge.record.of("sync") if call["node"] in (sync["node"], sync["peer"])]
    level = [s for s in syncs if s["answer"] and s["peer"].startswith("plant") and s["life"] == call["life"]]
    since = max((sync["t0"] for sync in level if sync["t1"] < call["t0"]), default=0)
    return any(sync["peer"].startswith("tablet") and since < sync["t1"] and sync["t0"] < call["t1"] for sync in syncs)


def freshness(judge: Judge) -> None:
    timelines: dict[str, list[Moment]] = defaultdict(list)
    of_answers(judge, timelines)
    of_syncs(judge, timelines)
    of_restores(judge, timelines)
    of_chains(judge, timelines)
    of_new_disks(judge, timelines)
    of_cursors(judge, timelines)
    of_budgets(judge, timelines)
    latest = (read for read in reversed(judge.record.answered("read")) if read["latest"])
    ready = {(read["node"], read["life"]): read["t1"] for read in latest}
    for part, timeline in timelines.items():
        lane, owed = judge.lanes[part], defaultdict[Promise | None, int](int)
        letting_go: dict[str, float] = {}
        for time, promise, entries, call, source in sorted(timeline, key=lambda moment: moment.time):
            if letting_go:
                owed.update({it: 0 for it in owed if it and it[1:] and it[1] in letting_go})
                letting_go = {node: until for node, until in letting_go.items() if time < until}
            if promise and promise[0] == LETS_GO:
                letting_go[call["node"]] = call["until"]
            elif promise:
                owed[promise] |= entries | owed[source]
            elif call["code"] == 409:
                # A plant that is still catching up may deny whatever its new disk has not shown.
                life = call["node"], call["life"]
                bounds = binding(judge, call) if ready.get(life, time) < time else [("P1 durable", *life)]
                unshown = entries & ~reduce(int.__or__, (owed[bound] for bound in bounds))
                if not unshown and any(c["t"] < call["t0"] < c["ready"] for c in judge.losses.cuts(call["node"])):
                    judge.notes["bases denied by a plant that had cut its damaged log, and was not ready"] += 1
                else:
                    judge.demand("P1 durable", unshown, f"{place(call)} denies a basis that it must hold")
            else:
                bounds = binding(judge, call)
                if is_release(call):
                    judge_against_all(judge, lane, call, entries, reduce(int.__or__, (owed[it] for it in bounds)))
                for bound in (it for it in bounds if owed[it] or it[0] not in ("P1 archived", "feed")):
                    lacking = owed[bound] & ~entries & must_build_on(lane, call)
                    if lacking and is_release(call) and bound != ("P8 caught up", "plant"):  # That has spread.
                        lacking &= ~settled_repeats(lane, entries, lacking)
                    line = lane.first(lacking) if lacking else {}
                    told = f"{call['is']} of {part} ({place(call)}) lacks {line.get('key') or line.get('source')}"
                    is_relayed = lacking and bound[0] == "P3 whole ticks" and took_from_a_tablet(judge, call)
                    judge.demand("P3 ticks from a tablet" if is_relayed else str(bound[0]), not lacking, told)


def counted(judge: Judge, time: float) -> set[str]:
    return judge.reach.plants(time)


def held_by_most(judge: Judge, seen: list[tuple[Json, int]], time: float) -> int:
    """What a majority of the plants had shown by then on the disks that they had, if one of those disks lasted 5 s."""
    held: dict[str, int] = defaultdict(int)
    lives = {loss["node"]: loss["lost_life"] + 1 for loss in judge.losses.lost if loss["t"] < time}
    retired = [f["node"] for f in judge.losses.of("retire") if f["t"] < time + TOUCH_S and time < f["until"]]
    for call, entries in seen:
        if call["t1"] < time and call["life"] >= lives.get(call["node"], 0):
            held[call["node"]] |= entries
    plants = counted(judge, time + TOUCH_S)
    holders = [held[plant] for plant in plants if plant not in retired]
    lost = {loss["node"] for loss in judge.losses.lost if time <= loss["t"] < time + TOUCH_S}
    lasted = reduce(int.__or__, (held[plant] for plant in plants - lost), 0)
    at_least = [-1] + [0] * len(plants)  # What so many plants had.
    for entries in holders:
        at_least[1:] = [more | fewer & entries for fewer, more in pairwise(at_least)]
    return lasted & at_least[len(plants) // 2 + 1]


def settled(judge: Judge, order: Json, since: float, *kinds: str) -> set[str]:
    """The plants for which no change of these kinds, within reach of this order's plant, was under way."""
    changes, until = [fault for kind in kinds for fault in judge.losses.of(kind)], order["t1"]
    return counted(judge, since) - {
        fault["node"]
        for fault in changes
        if (fault.get("began") or fault["t"]) < until
        and since < judge.losses.spread_by(fault.get("until") or fault["t"])
        and (order["node"] in fault.get("by", [order["node"]]) or until > fault["until"])
    }


def beside(call: Json, split: Json) -> set[str]:
    return {name.removesuffix("-clone") for name in split["side" if call["node"] in split["side"] else "rest"]}


def may_count(judge: Judge, call: Json, split: Json) -> tuple[set[str], set[str]]:
    """The plants on the call's side of a split, and those together with the others that surely count."""
    heard = counted(judge, call["t1"]) & beside(call, split)
    return heard, settled(judge, call, split["t"], *CHANGES) | heard


def lost_in(judge: Judge, split: Json, call: Json) -> set[str]:
    """The plants that surely count, and were wiped or restored between the split and the call. Only a majority ends their doubt."""
    losses = (it for it in judge.losses.lost if it["fault"] != "wide" and split["t"] < it["t"] < call["t0"])
    lost = {loss["node"] for loss in losses} - {clone["node"] for clone in judge.losses.of("clone")}
    return lost & settled(judge, call, split["t"], *CHANGES)


def needs_touch(order: Json) -> bool:
    return releases(order) and not order.get("allow_stale")


def is_in_the_way(judge: Judge, release: Json) -> bool:
    """spec/api.md: another kind of order has waited 1 s behind it, or behind a release that waits behind it."""

    def has_waited(order: Json) -> bool:
        is_behind = judge.losses.arrived_by(order) > release["t0"]
        is_there = stays_queued(order) or judge.losses.left_by(order) > release["t1"]
        return bool(is_behind and is_there and max(order["t0"], release["t0"]) + BEHIND_S < release["t1"])

    orders = judge.record.of("order") + judge.reuses
    there = (it for it in orders if (it["node"], it["life"]) == (release["node"], release["life"]))
    waiting = filter(has_waited, (it for it in there if it["t0"] < release["t1"]))
    blocked = parts_of(release)
    for order in (it for it in sorted(waiting, key=lambda it: it["t0"]) if parts_of(it) & blocked):
        if not needs_touch(order):
            return True
        blocked |= parts_of(order)
    return False


def blind(judge: Judge) -> None:
    seen = defaultdict(list)
    for lane, call, entries in sights(judge):
        seen[lane.part].append((call, entries))
    splits = [fault for fault in judge.losses.faults if "side" in fault]
    for order, lane, n in judge.decided():
        for split in (split for split in splits if split["t"] < order["t0"] and order["t1"] < split["until"]):
            in_reach = counted(judge, order["t1"]) & beside(order, split)
            judge.demand("copies", order["answer"]["copies"] <= len(in_reach), f"{place(order)} has only {in_reach}")
            sites = judge.losses.sites_of(in_reach)
            judge.demand("sites", order["answer"]["sites"] <= len(sites), f"{place(order)} has only sites {sites}")
        if releases(order):
            judge.demand("P9 allow_stale", lane.lines[n].get("allow_stale") == order.get("allow_stale"), place(order))
    for order, lane, n in (it for it in judge.releases if not it[0]["allow_stale"]):
        at = order["t1"]
        asked = max(at - TOUCH_S, order["t0"])  # A plant asks the others after the release has come.
        lacking = held_by_most(judge, seen[lane.part], at - TOUCH_S) & lane.kinds["receipt"] & ~lane.pasts[n]
        judge.demand("P9 not blind", not lacking, f"{place(order)} lacks {lacking and lane.first(lacking)['key']}")
        if judge.reach.is_steady(asked, at):
            reached, all_ = judge.reach.in_reach(order["node"], asked, at), counted(judge, at)
            judge.demand("P9 over half", 2 * len(reached) > len(all_), f"{place(order)} could reach only {reached}")
        for split in (split for split in splits if split["t"] < asked and order["t1"] < split["until"]):
            plants = settled(judge, order, split["t"], "retire")
            heard = plants & beside(order, split)
            judge.demand("P9 in touch", 2 * len(heard) >= len(plants), f"{place(order)} could hear only {heard}")
            heard, plants = may_count(judge, order, split)
            judge.demand("P9 over half", 2 * len(heard) > len(plants), f"{place(order)} heard {heard} of {plants}")
            if lost := heard & lost_in(judge, split, order):
                told = f"{place(order)} heard {heard} of {plants}, and {lost} had lost a disk in that split"
                judge.demand("P9 no help in doubt", 2 * (len(heard) - 1) > len(plants), told)
    for order in judge.record.of("order"):
        if order.get("problem") == "out-of-touch" and not order.get("is_behind_a_refusal"):
            waited = order["t1"] - order["t0"]
            right = needs_touch(order) and waited < 40 and (waited > 29.5 or is_in_the_way(judge, order))
            judge.demand(
                "P9 out-of-touch", right, f"{place(order)} was refused after {order['t1'] - order['t0']:.1f} s"
            )

"""The ordered law, recalls and revocations: what plants decided, judged again from the final history."""

import math
from collections import defaultdict

from check_fresh import is_release, sights
from check_stamps import judge_step
from checking import Judge, place, stays_queued, true_time
from lane import Lane, heads
from laws import State, instant, renewals
from parts import GAUGED, RECALLS
from record import Json
from sharing import for_each_part

BUSY_RECEIPTS = 150  # Of a long lane's receipts only a sample is judged, and each accepted release.
UNKNOWN = "unknown"


def components(judge: Judge, state: State, receipt: Json) -> str | None:
    named = {lane["part"]: lane for lane in receipt["named"]}
    waiting, met = list(state.components), set(state.components)
    if any(lane["written"] for lane in named.values()):
        return UNKNOWN
    while waiting:
        if (part := waiting.pop()) == state.lane.part:
            return "component-not-released"
        below = judge.state(part, named[part]["basis"]) if part in named else None
        if not below:
            return UNKNOWN if part in named else "a component was not read"
        if below.status != "released":
            return "component-not-released"
        waiting += set(below.components) - met
        met |= set(below.components)
    return None


def installing(judge: Judge, state: State, step: Json, receipt: Json) -> str | None:
    basis = next((lane["basis"] for lane in receipt["named"] if lane["part"] == step["assembly"]), None)
    assembly = judge.state(step["assembly"], basis) if basis else state
    if not assembly:
        return UNKNOWN
    if state.scrapped or assembly.scrapped:
        return "scrapped"
    if state.installed_in and not state.misplaced:
        return "already-installed"
    if assembly is state or step["assembly"] in state.components and step["part"] in assembly.installed_in:
        return "cycle"
    return "cycle" if receipt.get("reason") == "cycle" and state.components and assembly.installed_in else None


def removing(judge: Judge, state: State, step: Json, receipt: Json) -> str | None:
    if step["assembly"] in state.installed_in:
        return None
    basis = next((lane["basis"] for lane in receipt["named"] if lane["part"] == step["assembly"]), None)
    if not (assembly := judge.state(step["assembly"], basis) if basis else state):
        return UNKNOWN
    return None if step["part"] in assembly.components else "not-installed"


def rejection(judge: Judge, state: State, step: Json, receipt: Json) -> str | None:
    lane, reasons = state.lane, dict[str, object]()
    if "expect" in step:
        expected = lane.under(heads(step["expect"]))
        changes = state.entries & (lane.kinds["patch"] | lane.kinds["accepted"])
        if expected is None or expected & ~state.entries or changes & ~expected:
            return "changed"
    match step["kind"]:
        case "lift":
            holds = [id_ for id_, hold in state.holds.items() if step["hold"] in (id_, hold["ref"])]
            reasons = {"no-such-hold": not holds, "ambiguous-ref": len(holds) > 1}
            if not any(reasons.values()):
                return judge_step(state, step)[0]
        case "dispose":
            finding = step["finding"]
            reasons = {"no-such-finding": finding not in state.findings, "scrapped": finding in state.scrapped}
        case "void":
            reasons = {"no-such-measurement": set(step.get("measurements", [])) - state.own.keys()}
        case "remove":
            return removing(judge, state, step, receipt)
        case "install":
            return installing(judge, state, step, receipt)
        case "end-recall":
            return UNKNOWN
        case "resolve":
            reasons = {"nothing-in-doubt": "copies" not in state.contests}
        case "release":
            reasons = {
                "scrapped": state.scrapped,
                "contested": state.contests,
                "open-hold": state.holds,
                "open-finding": state.open_findings,
                "no-revision": not state.revisions,
                "mismatched-field": state.mismatched(),
                "missing-measurement": state.unmeasured(state.in_force),
                "unjudged-value": state.unjudged,
            }
            if not any(reasons.values()):
                return judge_step(state, step)[0] or components(judge, state, receipt)
    return next((reason for reason, applies in reasons.items() if applies), None)


def judge_receipt(judge: Judge, lane: Lane, n: int) -> None:
    receipt, steps, before = lane.lines[n], lane.steps[n], lane.before(n)
    for k, step in enumerate(steps):
        failed = step["index"] == receipt.get("step")
        is_plain = step["kind"] in ("hold", "revise", "piece") and "expect" not in step and not failed
        if step["part"] == lane.part and (failed or step["out"] is not None) and not is_plain:
            due = rejection(judge, State(lane, before, steps[:k]), step, receipt)
            given = receipt["reason"] if failed else None
            check = "P8 release" if step["kind"] == "release" else "verdicts"
            judge.demand(check, due in (given, UNKNOWN), f"{lane.part}: {receipt['key']} got {given}, not {due}")


def judge_receipts(judge: Judge, lane: Lane) -> None:
    # A verdict that rests on a lost basis is not judged, and only a piece may have one.
    for receipt in lane.among(lane.kinds["receipt"] & ~lane.pieces):
        for named in receipt["named"]:
            is_there = judge.lanes[named["part"]].under(heads(named["basis"])) is not None
            judge.demand("P3 causes", is_there, f"{lane.part}: {receipt['key']} rests on a lost basis: {named}")
    every = 1 + len(lane.steps) // BUSY_RECEIPTS if lane.part.startswith("BUSY") else 1
    for count, (n, steps) in enumerate(lane.steps.items()):
        if count % every == 0 or any(
            it["kind"] == "release" and it["out"] is not None or "expect" in it for it in steps
        ):
            judge_receipt(judge, lane, n)


def receipts(judge: Judge) -> None:
    ordered = [part for part, lane in judge.lanes.items() if lane.kinds["receipt"]]
    for_each_part(judge, ordered, lambda part: judge_receipts(judge, judge.lanes[part]))


def queued_since(judge: Judge, order: Json, receipt: Json, abandoned: list[Json]) -> float:
    """A retry has the turn of an earlier try that was still in the queue when the receipt was written."""
    starts = (it["t"] for it in judge.record.of("serving") if it["node"] == order["node"] and it["t"] < order["t0"])
    booted, written = max(starts, default=0), true_time(judge, receipt["at"])
    waiting = (it for it in abandoned if stays_queued(it) or written < judge.losses.left_by(it))
    return float(min([order["t0"], *(it["t0"] for it in waiting if booted < it["t1"])]))


def turns(judge: Judge) -> None:
    """Orders about one part take effect in the order in which they came, if they came a second apart or more."""
    lines, abandoned = defaultdict(list), defaultdict(list)
    for order in (it for it in judge.record.of("order") if not it["code"]):
        abandoned[order["node"], order["key"]].append(order)
    for order, lane, n in judge.decided():
        lines[order["node"], order["life"], lane.part].append((order, lane, n))
    stalls = judge.losses.of("pause") + [loss for loss in judge.losses.lost if "kept_before" in loss]
    for line in lines.values():
        for first, lane, n in (it for it in line if it[0]["t1"] - it[0]["t0"] > 1):
            if first.get("is_streamed"):  # It gives way to single orders, and `check_streams.py` judges its turn.
                continue
            if not any(it["node"] == first["node"] and first["t0"] - 30 < it["t"] < first["t1"] for it in stalls):
                for later, _, m in (it for it in line if first["t0"] + 1 < it[0]["t0"] < first["t1"]):
                    tries = abandoned[later["node"], later["key"]]
                    if first["t0"] + 1 < queued_since(judge, later, lane.lines[m], tries):
                        judge.demand("turns", lane.pasts[m] >> n & 1, f"{place(later)} passed {place(first)}")


def relying(judge: Judge, state: State | None, gauge: str, before: float) -> list[Json]:
    """The gauge's values that count, but for those that its recall spares."""
    if not state:
        return []
    values = (m for m in state.counting if m.get("gauge") == gauge and state.taken(m) < before)
    return [m for m in values if not state.is_older(m, judge.sinces.get(gauge, 0))]


def rests_on(judge: Judge, state: State | None, gauge: str, before: float) -> list[str]:
    """The gauge's values, if the part would not read as released without them."""
    values = relying(judge, state, gauge, before)
    void = {"kind": "void", "measurements": [m["id"] for m in values]}
    is_needed = state and values and State(state.lane, state.entries, [void]).status != "released"
    return [m["source"] for m in values] if is_needed else []


def recalls(judge: Judge) -> None:
    lane, first_end = judge.lanes[RECALLS], defaultdict[str, float](lambda: math.inf)
    heard: dict[tuple[str, int], dict[str, float]] = defaultdict(dict)
    for order in judge.record.of("order"):
        if (step := order["steps"][0])["kind"] == "end-recall" and "gauge" in step:
            first_end[step["gauge"]] = min(first_end[step["gauge"]], order["t0"] - 0.2)
    for _, call, entries in (sight for sight in sights(judge) if sight[0] is lane):
        for step in (step for step in lane.effects(entries) if step["kind"] == "recall" and "gauge" in step):
            heard[call["node"], call["life"]].setdefault(step["gauge"], call["t1"])
    for order, own, n in judge.releases:
        if is_release(order) and own.part == order["steps"][-1]["part"] and own.part.startswith(GAUGED):
            below = [it for it in own.lines[n]["named"] if not it["written"]]
            states = [State(own, own.pasts[n]), *(judge.state(it["part"], it["basis"]) for it in below)]
            for gauge in (gauge for gauge, time in heard[order["node"], order["life"]].items() if time < order["t0"]):
                used = [source for state in states for source in rests_on(judge, state, gauge, first_end[gauge])]
                judge.demand("recall stops releases", not used, f"{place(order)} rests on {used} of {gauge}")
    for applied in judge.record.of("applied"):
        for part, (before, after) in applied["bases"].items():
            early, late = (
                relying(judge, judge.state(part, basis), applied["gauge"], math.inf) for basis in (before, after)
            )
            kept = {m["source"] for m in early} & {m["source"] for m in late}
            judge.demand("recall applied", not kept, f"{part} at {applied['node']}: {kept} still count")
    effects = [step for step in lane.effects(lane.all) if "having" not in step]
    begun = [step for step in effects if step["kind"] == "recall"] + renewals(effects)
    begun += [step | {"id": step["recall"]} for step in effects if step["kind"] == "void" and "recall" in step]
    for recall in {step["id"]: step for step in begun}.values():
        ends = [instant(step["at"]) for step in effects if recall["id"] in step["out"].get("recalls", [])]
        ends += [instant(step["before"]) for step in effects if step.get("recall") == recall["id"] and "before" in step]
        for part, state in (item for item in judge.last.items() if item[0].startswith(GAUGED)):
            left = [
                m["source"]
                for m in relying(judge, state, recall["gauge"], math.inf)
                if state.taken(m) < min(ends, default=math.inf) or recall["id"] not in state.sight(m).seen
            ]
            judge.demand("recall voids", not left, f"{part}: {left} of {recall['gauge']} count in the end")
            dates = [
                instant(v["before"]) for v in state.of["void"] if v.get("recall") == recall["id"] and "before" in v
            ]
            named = any(void.get("recall") == recall["id"] for void in state.of["void"])
            if ends and named:
                judge.demand("recall ends", min(ends) == min(dates, default=0), f"{part}: {recall['gauge']}: {dates}")
            for void in (void for void in state.of["void"] if "recall" in void):
                is_known = any(void["recall"] == step["id"] for step in begun)
                judge.demand("recall ends", is_known, f"{part} has a recall of {void['gauge']} that {RECALLS} lacks")


def sinces(judge: Judge) -> None:
    """Each void of a client's recall has that recall's `since`. With an earlier one or none, it would spare too little."""
    lane = judge.lanes[RECALLS]
    receipts = (n for n in lane.steps if lane.lines[n]["key"].startswith("recall-G-"))
    given = {step["id"] for n in receipts for step in lane.steps[n]}
    for part, state in judge.last.items():
        for void in (void for void in state.of["void"] if void.get("recall") in given):
            since = instant(void["since"]) if "since" in void else None
            judge.demand("recall since", since == judge.sinces.get(void["gauge"]), f"{part} has {void}")


def is_taken_back(lane: Lane, receipt: Json, revoked: dict[str, Json]) -> bool:
    """An untrusted end needs a new recall, or a void up to the trusted end, unless that end came first."""
    [end], trusted, remedies = lane.steps[lane.index[receipt["id"]]], defaultdict[str, float](lambda: math.inf), []
    for line in lane.among(lane.kinds["accepted"]):
        steps, at = lane.steps[lane.index[line["id"]]], instant(line["at"])
        remedies += steps if line["key"].startswith(f"revocation/recall/{receipt['id']}/") else []
        if line["writer"] not in revoked or at < revoked[line["writer"]]["t"]:
            for recall in (recall for step in steps for recall in step["out"].get("recalls", [])):
                trusted[recall] = min(trusted[recall], at)
    due = max(trusted[recall] for recall in end["out"]["recalls"])
    return due <= instant(receipt["at"]) or any(
        step["gauge"] == end["gauge"] and (step["kind"] == "recall" or instant(step["before"]) >= due)
        for step in remedies
    )


def revocations(judge: Judge) -> None:
    struck, refs = dict[str, Json](), set()
    for part, lane in judge.lanes.items():
        for n in (n for n in lane.steps if lane.lines[n]["key"].startswith("revocation/")):
            for step in (step for step in lane.steps[n] if step["out"] is not None):
                struck |= {id_: lane.lines[lane.index[id_]] for id_ in step.get("measurements", [])}
                refs |= {(part, step["ref"].removeprefix("revoked-"))} if step["kind"] == "hold" else set()
    held = {part for part, _ in refs}
    revoked = {fault["writer"]: fault for fault in judge.losses.of("revoke")}
    judge.demand(
        "revocation", all(line["writer"] in revoked for line in struck.values()), "a trusted writer was voided"
    )
    for fault in revoked.values():
        at = (fault["at"], fault["at_life"])
        trusted = [s for s in judge.losses.syncs if (s["peer"], s["peer_life"]) == at and s["t1"] < fault["began"]]
        for shift in (shift for shift in judge.record.answered("record") if shift["node"] == fault["node"]):
            for line in filter(None, (judge.patches.get(patch["source"]) for patch in shift["patches"])):
                if shift["t0"] > fault["t"] and line["kind"] in ("measure", "correct"):
                    dealt_with = line["id"] in struck if line["kind"] == "measure" else line["part"] in held
                    judge.demand("revocation", dealt_with, f"{line['source']} is from after its tablet's revocation")
                elif line["id"] in struck:
                    told = f"{line['source']} was voided, though {fault['at']} had it before the revocation"
                    judge.demand("revocation", not judge.losses.after(shift, trusted), told)
    for part, lane in judge.lanes.items():
        for receipt in lane.among(lane.kinds["accepted"]):
            if receipt["writer"] in revoked and instant(receipt["at"]) > revoked[receipt["writer"]]["t"]:
                told = f"{part} is not held, though {receipt['key']} is from after its plant's revocation"
                if part == RECALLS and any(outcome.get("recalls") for outcome in receipt["outcomes"]):
                    told = f"{receipt['key']} is from after its plant's revocation, and its end stands"
                    judge.demand("revocation", is_taken_back(lane, receipt, revoked), told)
                else:
                    judge.demand("revocation", (part, receipt["id"][:12]) in refs, told)
    for sync in (sync for sync in judge.record.of("sync") if sync["why"] == "revoked"):
        judge.demand("revocation", sync["code"] != 200, f"{place(sync)}: a revoked tablet could sync")

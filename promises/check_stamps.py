"""spec/stamp-laws.md, for parts whose release needs an engineer's stamp and another person's as an inspector.

Every stamp of the load is sound and timely, and means a release with no operation. `check_lots.py` judges withdrawals as it does lots.
"""

from collections.abc import Iterable

import seals
from checking import Judge
from lane import bits
from laws import State
from parts import NEEDS, RECALLS, STAMP_FIELD, STAMPED
from record import Json


def key_of(stamp: Json) -> str:
    return str(stamp["warrants"][-1]["key"])


def withdrawn(steps: Iterable[Json]) -> set[str]:
    return {step["having"][STAMP_FIELD] for step in steps if STAMP_FIELD in step.get("having", {})}


def evidence(state: State) -> str:
    entries = {line["id"] for kind in ("measure", "flag", "correct") for line in state.patches[kind]}
    lists = [sorted(map(bytes.fromhex, ids)) for ids in (entries, {copy["id"] for copy in state.changes})]
    return seals.digest(b"E", seals.cbor(lists)).hex()


def needed_roles(state: State, step: Json) -> list[str]:
    if not state.lane.part.startswith(STAMPED) or not state.revisions:
        return []
    if step["kind"] == "release":
        return NEEDS["release"]
    holds = (it for id_, it in state.holds.items() if step["kind"] == "lift" and step["hold"] in (id_, it["ref"]))
    if not any(hold["ref"].startswith(STAMP_FIELD) for hold in holds):
        return []
    is_live = any(release["id"] not in state.ended for release in state.releases)
    spoiled = {stamp["role"] for stamp in state.stamps() if key_of(stamp) in withdrawn(state.of["hold"])}
    return [role for role in NEEDS["release"] if is_live or role in spoiled]


def is_shared_out(stamps: list[Json], roles: list[str]) -> bool:
    """Two roles at most, so each needs a stamp, and two need two people."""
    people = [{key_of(stamp) for stamp in stamps if stamp["role"] == role} for role in roles]
    return all(people) and len(set().union(*people)) >= len(roles)


def judge_step(state: State, step: Json) -> tuple[str | None, set[str]]:
    """The reason for which stamps reject the step, and the stamps that it lists otherwise."""
    if not (roles := needed_roles(state, step)):
        return None, set()
    good = [it for it in state.stamps() if it["role"] in roles and key_of(it) not in withdrawn(state.of["hold"])]
    fresh = [stamp for stamp in good if stamp["evidence"] == evidence(state)]
    reasons = {
        "missing-stamp": set(roles) - {stamp["role"] for stamp in good},
        "stale-stamp": set(roles) - {stamp["role"] for stamp in fresh},
        "same-person": not is_shared_out(fresh, roles),
    }
    return next((reason for reason, applies in reasons.items() if applies), None), {stamp["id"] for stamp in fresh}


def stamps(judge: Judge) -> None:
    gone = withdrawn(judge.lanes[RECALLS].effects(judge.lanes[RECALLS].all))
    for part, last in (item for item in judge.last.items() if item[0].startswith(STAMPED)):
        lane, listed = last.lane, set()
        for n in bits(lane.kinds["accepted"]):
            receipt, [step, *others] = lane.lines[n], lane.steps[n]
            ids = {pair["stamp"] for pair in receipt.get("stamps", [])}
            listed |= ids
            if not others and step["kind"] in ("release", "lift"):
                due = judge_step(State(lane, lane.before(n)), step)[1]
                judge.demand("stamps are listed", ids == due, f"{part}: {receipt['key']} lists {ids}, not {due}")
        if last.status == "released":
            backing = [stamp for stamp in last.stamps() if stamp["id"] in listed and key_of(stamp) not in gone]
            told = f"{part} ends released, and its listed stamps that are not withdrawn do not meet its needs"
            judge.demand("stamps back a release", is_shared_out(backing, NEEDS["release"]), told)

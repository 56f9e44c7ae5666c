"""The promises about a plant that starts (P8): it neither answers too soon, nor waits without cause."""

import math
import re

from .evidence import Evidence, Verdict
from .record import Call, Json, Record

READY_S = 10
"""The target for recovery after a crash."""
NOTICED_S = 0.5
"""Plants that stop within this time of each other stop together."""
MET_S = 5
"""A plant that starts has dialled the others and fetched their ticks within this time."""


def started_alone(record: Record) -> list[Json]:
    return [event for event in record.events["operator"] if event["action"] == "start alone"]


def could_answer(evidence: Evidence, plant: str, life: int, time: float, asked: frozenset[object]) -> bool:
    """Whether this life has a disk that could answer, or was started alone, or could by then have heard another that could answer."""
    record = evidence.record
    if life == 0:
        return True
    born, is_restored = record.rebirths[plant][life]["t"], record.rebirths[plant][life]["backup_began"] is not None
    if is_restored and could_answer(evidence, plant, life - 1, born, asked | {(plant, life)}):
        return True
    began = min((it["t"] for it in record.events["start"] if it["node"] == plant and it["t"] > born), default=born)
    if any(event["node"] == plant and born < event["t"] < time for event in started_alone(record)):
        return True
    for other in evidence.trouble.in_reach(plant, began, time) - {plant}:
        for its_life in range(record.life_at(other, began - record.skew_s), record.life_at(other, time) + 1):
            ended = record.rebirths[other].get(its_life + 1, {"t": math.inf})["t"]
            path = asked | {(plant, life)}
            if (other, its_life) not in path and could_answer(evidence, other, its_life, min(time, ended), path):
                return True
    return False


def empty(evidence: Evidence, verdict: Verdict) -> None:
    """P8: a wiped plant answers only after it could hear one that has kept its disk, or if it was started alone."""
    record = evidence.record
    for plant in record.plants:
        for life in record.rebirths[plant]:
            first = min((time for _, time, each in evidence.trouble.served[plant] if each == life), default=None)
            if first and not verdict.holds(could_answer(evidence, plant, life, first + record.skew_s, frozenset())):
                verdict.broken(f"{plant}.{life} answered at {first:.3f}, before it could hear a plant with a disk")


def was_never_ready(evidence: Evidence, plant: str, time: float) -> bool:
    """Whether the plant's first process was killed before it was due to be ready, and had not said that it was."""
    record = evidence.record
    killed = min((it["t"] for it in record.events["killed"] if it["node"] == plant), default=math.inf)
    said = [call.json["ready"] for call in record.answered("status") if call.node == plant and call.answered < killed]
    return killed < min(time, record.begin["t"] + READY_S) and bool(said) and not any(said)


def unready_since(evidence: Evidence, plant: str, life: int, time: float) -> int | None:
    """The life in which this disk began empty, or the one of which it is a backup did. None if it has been ready since."""
    if any(each == life and answered < time for _, answered, each in evidence.trouble.served[plant]):
        return None
    if life == 0:
        return 0 if was_never_ready(evidence, plant, time) else None
    backup_began = evidence.record.rebirths[plant][life]["backup_began"]
    return life if backup_began is None else unready_since(evidence, plant, life - 1, backup_began)


def none_can_found(evidence: Evidence, time: float) -> bool:
    """No plant has a disk on which it was ready, and one has lost its store. Only an operator can end that."""
    record = evidence.record
    lives = [unready_since(evidence, plant, record.life_at(plant, time), time) for plant in record.plants]
    return None not in lives and any(lives)


def knew_its_fleet(record: Record, plant: str, time: float) -> bool:
    """Whether the plant has its first disk, or has counted and been in touch on the one that it has."""
    life = record.life_at(plant, time)
    said = (it.json for it in record.answered("status") if (it.node, it.life) == (plant, life) and it.answered < time)
    sound = (it for it in said if it["ready"] and it.get("counts") and not it.get("counting_problem"))
    return life == 0 or any(not it["out_of_touch_with"] for it in sound)


def unaided(evidence: Evidence, verdict: Verdict) -> None:
    """P8: an operator has to start a plant alone only when every established disk is gone, and to found the fleet again only
    when half of the plants have lost their disks."""
    verdict.cases += 1
    for event in evidence.record.events["operator"]:
        note = f"times that an operator had to {event['action']}"
        verdict.notes[note] = verdict.notes.get(note, 0) + 1
        if event["action"] == "found the fleet again":
            knew = [plant for plant in evidence.record.plants if knew_its_fleet(evidence.record, plant, event["t"])]
            if not verdict.holds(2 * len(knew) <= len(evidence.record.plants)):
                verdict.broken(f"releases waited for force at {event['node']}, though {knew} had their seats")
        elif not verdict.holds(none_can_found(evidence, event["t"])):
            verdict.broken(f"no plant got ready until {event['node']} was started alone, though one had a disk")


def must_wait(evidence: Evidence, status: Call, dead: str) -> bool:
    """The cases of spec/assumptions.md in which a plant has to wait for one that is dead."""
    record, plant = evidence.record, status.node
    last_ready = max((sent for sent, _, _ in evidence.trouble.served[plant] if sent < status.sent), default=-math.inf)
    recent_losses = {it["node"] for it in record.events["life"] if it["t"] > last_ready - READY_S}
    if recent_losses & set(record.plants) - {dead, plant}:
        return True
    # A keeper that has started since it last met this plant ready may have an old disk, and the dead one is the spare.
    recent_starts = {it["node"] for it in record.events["start"] if last_ready - MET_S < it["t"] < status.answered}
    named = re.search(rf"keeper {re.escape(dead)}, since (.+) restarted too", status.json.get("waiting_for") or "")
    if (
        named
        and len(record.plants) > 3
        and set(named[1].split(", ")) <= recent_starts & set(record.plants) - {dead, plant}
    ):
        return True
    stops = [event["t"] for event in record.events["killed"] if event["node"] == dead]
    stops += [began for fault, began, _ in record.windows() if fault["kind"] == "pause" and dead in fault["nodes"]]
    outlived_it = any(last_ready - NOTICED_S < time < status.sent for time in stops)
    return len(record.plants) == 3 and (outlived_it or plant in recent_losses)


def restart(evidence: Evidence, verdict: Verdict) -> None:
    """P8: one dead neighbour does not keep a plant from starting, if it has another."""
    record = evidence.record
    if not record.begin["proxied"] or len(record.plants) < 3:
        return
    windows, helped = record.windows(), [event["t"] for event in started_alone(record)]
    for call in record.answered("status"):
        if call.node not in record.plants:
            continue
        since = call.sent - READY_S
        recent = [fault for fault, began, ended in windows if began < call.answered and ended > since]
        cuts = [fault for fault in recent if fault["others"]]
        troubled = {node for fault in recent if not fault["others"] for node in fault["nodes"]} & set(record.plants)
        cut = any(
            set(fault["nodes"]) & set(record.plants) and set(fault["others"]) & set(record.plants) for fault in cuts
        )
        free = since > record.begin["t"] and not cut and len(troubled) <= 1 and call.node not in troubled
        if free and not verdict.holds(call.json["ready"]):
            lost = none_can_found(evidence, min([call.sent, *(time for time in helped if time > since)]))
            if not lost and not any(must_wait(evidence, call, dead) for dead in troubled):
                waiting = call.json.get("waiting_for")
                verdict.broken(f"{call} is {waiting}, after {READY_S} s with trouble only at {sorted(troubled)}")

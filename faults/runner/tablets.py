"""The inspectors: they record shifts, sync, and go on measuring in between."""

import base64
import itertools
import json
import random
import time

from .host import Host
from .node import Node, Reply
from .plan import CHARACTERISTICS, GAUGES, Json, Shape, Shift
from .plants import Clerks

RECORD_AHEAD_S = 1.0
RETRY_S = 10
NOTE_BYTES = 2000
REPEATED_MAX = 8
PHOTO_EVERY = 12
PHOTO_HALF_BYTES = (20, 2000, 60_000)
"""A photo is these random bytes in hexadecimal, so that the record can hold it as a line of text."""


def measure(draw: random.Random, part: str, fails: bool) -> Json:
    value = f"{draw.uniform(60, 70) if fails else draw.uniform(1, 49):.3f}"
    place = {"kind": "measure", "part": part, "characteristic": draw.choice(CHARACTERISTICS)}
    return place | {"value": value, "upper": "50", "gauge": draw.choice(GAUGES)}


def any_patch(shape: Shape, draw: random.Random, part: str) -> Json:
    kind = draw.choices(["measure", "count", "tag", "untag", "note", "flag"], [50, 30, 6, 4, 8, 1])[0]
    if kind == "measure":
        return measure(draw, part, draw.random() < shape.failure_share)
    fields: dict[str, Json] = {
        "count": {"counter": "cycles", "delta": draw.randint(1, 9)},
        "note": {"text": "seen " * draw.randint(1, 30)},
        "flag": {"code": "burr", "text": "burr on the edge"},
    }
    return {"kind": kind, "part": part} | fields.get(kind, {"tag": f"T{draw.randrange(3)}"})


def sourced(name: str, patches: list[Json]) -> list[Json]:
    """Each patch of a run has a `source` of its own, so it is known in a trail even if its ids never came back."""
    return [patch | {"source": f"{name}#{number}"} for number, patch in enumerate(patches)]


def follow(tablet: Node, extra: list[str]) -> None:
    follows = tablet.member.follows
    tablet.call("worklist", body={"all": True} if follows is None else {"parts": sorted({*follows, *extra})})


def sync(host: Host, tablet: Node, peer: str, final: bool = False) -> Reply:
    return tablet.call("sync", body={"peer": host.address(peer, tablet)}, peer=peer, final=final)


def record(tablet: Node, key: str, patches: list[Json], again: bool) -> None:
    """Retries within one life only: an empty or restored tablet may not know the key yet."""
    life, deadline = tablet.life, time.time() + RETRY_S
    while tablet.life == life and time.time() < deadline:
        if not tablet.call("patches", body=patches, key=key, life=life).try_again:
            if not again:
                return
            again = False
        time.sleep(0.2)


def work_shift(host: Host, clerks: Clerks, shift: Shift) -> None:
    draw, tablet, parts = host.shape.random(shift.name), host.nodes[shift.tablet], shift.parts
    patches = [
        measure(draw, parts[number * len(parts) // shift.patches], number == 0) for number in range(shift.patches)
    ]
    patches += [
        any_patch(host.shape, draw, draw.choice(tablet.member.follows or host.shape.shared_parts)) for _ in range(6)
    ]
    for _ in range(host.shape.notes):
        patches.append({"kind": "note", "part": draw.choice(parts), "text": draw.randbytes(NOTE_BYTES // 2).hex()})
    record(tablet, shift.name, sourced(shift.name, patches), again=shift.patches < 100 and draw.random() < 0.3)
    earlier = [other for other in host.shifts if other.due_s < shift.due_s]
    follow(tablet, [other.parts[-1] for other in draw.sample(earlier, min(4, len(earlier)))])
    host.wait_until(shift.due_s)
    peer = shift.peer
    for _ in range(3):
        if sync(host, tablet, peer).ok:
            if (plant := host.nodes.get(peer)) in host.plants and plant:
                clerks.release(plant, parts[0])
            for part in draw.sample(tablet.member.follows or host.shape.shared_parts, 3):
                tablet.call("reading", {"part": part})
            return
        if not host.loaded:
            return
        time.sleep(0.3)
        peer = draw.choice([member.name for member in host.members if member.role == "plant"])


def work_shifts(host: Host, clerks: Clerks, tablet: Node) -> None:
    for shift in [shift for shift in host.shifts if shift.tablet == tablet.name and not host.is_past(shift.due_s)]:
        host.wait_until(shift.due_s - RECORD_AHEAD_S)
        if host.loaded:
            work_shift(host, clerks, shift)


def repeat_if_back(tablet: Node, key: str, patches: list[Json]) -> bool:
    """Makes a call of an earlier life again, if the tablet has fetched its patch back. Tells whether it has."""
    life, trail = tablet.life, tablet.call("trail", {"part": patches[0]["part"]})
    is_back = trail.ok and json.dumps(patches[0]["source"]) in trail.text
    return is_back and not tablet.call("repeat", body=patches, key=key, life=life).try_again


def trickle(host: Host, tablet: Node) -> None:
    """Reads a part and writes to it, a few times a second. Only the calls without a key share runs."""
    keyed: list[tuple[int, str, list[Json]]] = []
    draw = host.shape.random(f"trickle/{tablet.name}/{host.record.session}")
    time.sleep(draw.uniform(0, host.shape.pace - 1) if host.shape.pace > 1 else 0)
    for number in itertools.count():
        if not host.loaded:
            return
        part = draw.choice(tablet.member.follows or host.shape.shared_parts)
        if tablet.member.peers:
            tablet.call("status")
        reading = tablet.call("reading", {"part": part})
        patch = any_patch(host.shape, draw, part)
        if reading.ok and reading.json["measurements"] and draw.random() < 0.1:
            target = draw.choice(list(reading.json["measurements"].values()))["id"]
            patch = {"kind": "correct", "part": part, "target": target, "text": "misread", "value": "25"}
        elif number % PHOTO_EVERY == PHOTO_EVERY - 1:
            photo = base64.b64encode(draw.randbytes(draw.choice(PHOTO_HALF_BYTES)).hex().encode()).decode()
            attachment = {"name": "burr.txt", "type": "text/plain", "base64": photo}
            patch = {"kind": "note", "part": part, "text": "see the photo", "attachment": attachment}
        key = f"{tablet.name}-{host.record.session}-{number}"
        if draw.random() < 0.5:
            tablet.call("patches", body=sourced(key, [patch]), key=key, sends_key=False)
        else:
            keyed.append((tablet.life, key, sourced(key, [patch])))
            record(tablet, *keyed[-1][1:], again=False)
        if forgotten := [call for call in keyed if call[0] < tablet.life][-REPEATED_MAX:]:
            call = draw.choice(forgotten)
            if repeat_if_back(tablet, *call[1:]):
                keyed.remove(call)
        time.sleep(draw.uniform(0.1, 0.6) * host.shape.pace)

"""Makes lots, recalls them, and tries to release their parts at every plant."""

import itertools
import json
import random
from functools import partial

import clients
import watchers
from calls import order
from laws import label
from nodes import Fleet, Node, now, within
from parts import RECALLS, revise
from record import Json
from shop import insist


def make(fleet: Fleet, rng: random.Random, heat: str) -> Json:
    """Orders or patches give the fields. Part 0 has a longer text, part 1 is an assembly of part 2, and 9 is in lower case."""
    having = {"heat": heat} | ({"mill": "M-1"} if rng.random() < 0.4 else {})
    parts, plant = [f"LOT/{heat}/{n}" for n in range(10)], rng.choice(fleet.plants)
    steps = [revise(parts[0], "A") | {"fields": having | {"heat": f"{heat}x"}}, revise(parts[1], "A")]
    patches = []
    for part in parts[2:]:
        fields = having | {"heat": heat.lower()} if part == parts[9] else having
        ordered = {name: text for name, text in fields.items() if rng.random() < 0.4}
        steps.append(revise(part, "A") | ({"fields": ordered} if ordered else {}))
        if rest := dict(fields.items() - ordered.items()):
            patches.append({"kind": "measure", "part": part, "characteristic": "C1", "value": "10", "fields": rest})
    steps += [{"kind": "release", "part": part} for part in parts[2:4]]
    steps.append({"kind": "install", "part": parts[2], "assembly": parts[1]})
    order(plant, f"lot-{heat}", steps, allow_stale=True)
    # A rejected order with no release puts no part in the lot.
    lift = {"kind": "lift", "part": parts[0], "hold": "none"}
    order(plant, f"lot-{heat}-rejected", [revise(parts[0], "A") | {"fields": having}, lift], seconds=1)
    rng.shuffle(patches)
    if patches[2:]:
        clients.record(fleet, rng.choice(fleet.tablets), rng, f"lot.{heat}", 0, patches[2:], is_plain=True)
    return {"having": having, "parts": parts, "late": patches[:2], "due": now() + rng.choice([1, 5, 25])}


def dry_run(plant: Node, key: str, step: Json, before: list[Json]) -> None:
    """The real order then takes the same key with other content."""
    steps = [step | {"text": "dry"}, {"kind": "hold", "part": f"DRY/{key}", "ref": "dry", "text": "dry"}]
    stamp, answer = plant.call("POST", "dry-run", {"key": key, "by": "dry", "steps": steps})
    if stamp["code"] == 200:
        bases = {read["part"]: read["basis"] for read in before if read["life"] == stamp["life"]}
        plant.events.append(stamp | {"is": "dry", "having": step["having"], "bases": bases} | json.loads(answer))


def is_applied(plant: Node, having: Json) -> bool:
    stamp, answer = plant.call("GET", "recalls", seconds=2)
    return stamp["code"] == 200 and any(r["having"] == having and r["applied"] for r in json.loads(answer)["recalls"])


def release(plant: Node, lot: Json, part: str, key: str) -> None:
    if plant.read(RECALLS)["code"]:
        plant.read(lot["parts"][2] if part == lot["parts"][1] else part)
        order(plant, key, [{"kind": "release", "part": part}], seconds=2, allow_stale=True)


def recall(fleet: Fleet, rng: random.Random, lot: Json) -> None:
    plant, having, parts = rng.choice(fleet.plants), lot["having"], lot["parts"]
    key, step = f"recall-{having['heat']}", {"kind": "recall", "part": RECALLS, "having": having, "text": "bad bar"}
    keys = (f"{key}-{n}" for n in itertools.count())
    before = list(itertools.takewhile(lambda read: read["code"] == 200, map(plant.read, parts)))
    dry_run(plant, key, step, before)
    if rng.random() < 0.15:
        return
    event = order(plant, key, [step])
    watchers.exported(plant, parts[3])
    if event["code"] != 200:
        plant = insist(fleet, rng, key, step, tried=1)[0]
    elif rng.random() < 0.4 and within(3, partial(is_applied, plant, having)):
        pairs = [(read, plant.read(read["part"])) for read in before]
        sound = [pair for pair in pairs if all((r["code"], r["life"]) == (200, event["life"]) for r in pair)]
        bases = {a["part"]: [a["basis"], b["basis"]] for a, b in sound}
        fleet.events.append({"is": "lot-applied", "node": plant.name, "having": having, "bases": bases})
    for part in [parts[1], *rng.sample(parts, 3)]:
        release(rng.choice([plant, rng.choice(fleet.plants)]), lot, part, next(keys))
    for patch in lot["late"]:
        tablet, other = rng.choice(fleet.tablets), rng.choice(fleet.plants)
        clients.record(fleet, tablet, rng, next(keys), 0, [patch], is_plain=True)
        tablet.sync(other, 2)
        release(other, lot, parts[1] if patch["part"] == parts[2] else patch["part"], next(keys))
    new = f"{parts[0]}-new"  # The very order that releases it puts it in the lot.
    order(plant, next(keys), [revise(new, "A") | {"fields": having}, {"kind": "release", "part": new}], seconds=2)
    if rng.random() < 0.4:
        order(plant, next(keys), [{"kind": "lift", "part": parts[5], "hold": label(having)}], seconds=2)
        release(plant, lot, parts[5], next(keys))
    if rng.random() < 0.3:
        insist(fleet, rng, f"end-{key}", step | {"kind": "end-recall"})


def recalls(fleet: Fleet, rng: random.Random, name: int) -> None:
    made: list[Json] = []
    for n in itertools.takewhile(lambda _: not fleet.stopping.wait(0.7), itertools.count()):
        made = sorted([*made, make(fleet, rng, f"H-{name}-{n}")], key=lambda lot: lot["due"])
        if made[0]["due"] < now():
            recall(fleet, rng, made.pop(0))

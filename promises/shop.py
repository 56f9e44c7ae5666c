"""The shop floor: people who act on what they read, so that parts get released and gauges recalled."""

import itertools
import json
import random
from datetime import UTC, datetime
from functools import partial

import watchers
from calls import order
from nodes import Fleet, Node, now, within
from parts import RECALLS, SHOP, revise
from record import Json


def inspect(tablet: Node, rng: random.Random, part: str) -> list[Json]:
    reading = tablet.reading(part)[1] or {"measurements": {}}
    gauge = f"G-{max(0, tablet.fleet.gauge + rng.choice([-1, 0, 0, 1, 2, 2]))}"
    measure: Json = {"kind": "measure", "part": part, "characteristic": "C1", "gauge": gauge, "unit": "mm"}
    patches = [measure | {"value": f"{rng.uniform(9.5, 10.5):.3f}", "sample": sample} for sample in "12"]
    if rng.random() < 0.1:
        patches = [patch | {"fields": {"operation": "20"}} for patch in patches]
    last = rng.choice(list(reading["measurements"].values()) or [{"id": "0" * 64}])["id"]
    rare: list[Json] = [
        measure | {"value": rng.choice(["11.001", "10.9", "11.000", "8"]), "sample": "1"},
        measure | {"value": "10", "unit": "in", "sample": "2"},
        measure | {"verdict": "fail", "sample": "1"},
        measure | {"characteristic": "C2", "value": "5"},
        measure | {"characteristic": "C3", "value": "5", "lower": "4", "upper": rng.choice(["6", "4.5"])},
        measure | {"value": "10", "sample": "1", "fields": {"operation": rng.choice(["20", "60"])}},
        measure | {"value": "10", "sample": "2", "fields": {"revision": rng.choice("BC"), "lot": "L-7"}},
        {"kind": "flag", "part": part, "code": "DENT", "text": "dent", "characteristic": "C1"},
        {"kind": "correct", "part": part, "target": last, "text": "typo", "value": rng.choice(["10.1", "12"])},
        {"kind": "correct", "part": part, "target": last, "text": "not this part"},
        {"kind": "tag", "part": part, "tag": rng.choice(["red", "blue"])},
        {"kind": "untag", "part": part, "tag": rng.choice(["red", "blue"])},
        {"kind": "count", "part": part, "counter": "hours", "delta": rng.randint(-5, 5)},
    ]
    return patches + ([rng.choice(rare)] if rng.random() < 0.35 else [])


def remedies(reading: Json, rng: random.Random) -> list[Json]:
    """Steps that take away what stands against a release."""
    part, steps = reading["part"], []
    contests = {contest["kind"] for contest in reading["contests"]}
    if contests & {"revision", "release"} or reading["unjudged"] or not reading["revisions"]:
        steps.append(revise(part, "C" if reading["unjudged"] else rng.choice("BC")))
    if contests & {"installation", "cycle"} and reading["installed_in"]:
        steps.append({"kind": "remove", "part": part, "assembly": rng.choice(reading["installed_in"])})
    if "copies" in contests:
        steps.append({"kind": "resolve", "part": part, "taken": rng.choice(["before", "after"]), "text": "asked"})
    steps += [{"kind": "lift", "part": part, "hold": hold["id"]} for hold in reading["holds"]]
    for finding in reading["open_findings"]:
        verdict = rng.choices(["use-as-is", "no-defect", "rework", "repair", "scrap"], [40, 20, 20, 10, 1])[0]
        if not finding["dispositions"] or rng.random() < 0.3:
            steps.append({"kind": "dispose", "part": part, "finding": finding["id"], "verdict": verdict})
    return steps


def change(reading: Json, rng: random.Random, key: str, gauge: int) -> Json:
    part, above = reading["part"], SHOP[rng.randrange(max(3, SHOP.index(reading["part"]) // 2))]
    measured = [m["id"] for m in reading["measurements"].values()]
    choices = [
        revise(part, rng.choice("BC")),
        {"kind": "hold", "part": part, "ref": key, "text": "wait"},
        {"kind": "void", "part": part, "text": "dropped", "gauge": f"G-{gauge + 1}"},
        {"kind": "void", "part": part, "text": "wrong", "measurements": measured[:1] or ["0" * 64]},
        {"kind": "install", "part": part, "assembly": above},
        {"kind": "install", "part": part, "assembly": rng.choice(SHOP)},
        {"kind": "remove", "part": part, "assembly": (reading["installed_in"] or [above])[0]},
        {"kind": "remove", "part": part, "assembly": (reading["installed_in"] or [above])[0]},
    ]
    return rng.choice(choices)


def engineer(fleet: Fleet, rng: random.Random, name: str) -> None:
    keys = (f"{name}-{count}" for count in itertools.count())
    while not fleet.stopping.wait(0.06):
        plant, part, key = rng.choice(fleet.plants), rng.choice(SHOP), next(keys)
        if not (reading := plant.reading(part)[1]):
            continue
        release = {"kind": "release", "part": part}
        if rng.random() < 0.2:
            steps = [change(reading, rng, key, fleet.gauge)]
        else:
            steps = remedies(reading, rng) if rng.random() < 0.7 else []
            steps += [release] if not steps or rng.random() < 0.5 else []
        if rng.random() < 0.25:
            steps[0] = steps[0] | {"expect": reading["basis"]}
        options = {"allow_stale": True} if release in steps and rng.random() < 0.3 else {}
        if order(plant, key, steps, seconds=2, **options)["code"] != 200 or rng.random() < 0.05:
            order(rng.choice(fleet.plants), key, steps, retry=True, seconds=2, **options)


def patient_releases(fleet: Fleet, plant: Node, rng: random.Random) -> None:
    """Never hangs up, so it sees `out-of-touch` and `deferred`. It tries again only with `allow_stale`."""
    keys = (f"patient-{plant.name}-{fleet.mark}{count}" for count in itertools.count())
    while not fleet.stopping.wait(0.3):
        key, steps = next(keys), [{"kind": "release", "part": rng.choice(SHOP)}]
        if order(plant, key, steps, seconds=45).get("problem") == "out-of-touch" and rng.random() < 0.5:
            order(plant, key, steps, retry=True, seconds=45, allow_stale=True)


def insist(fleet: Fleet, rng: random.Random, key: str, step: Json, tried: int = 0) -> tuple[Node, Json]:
    for tries in itertools.count(tried):
        event = order(plant := rng.choice(fleet.plants), key, [step], retry=tries > 0)
        if event["code"] == 200 or fleet.stopping.wait(0.2):
            break
    return plant, event


def is_applied(plant: Node, gauge: str) -> bool:
    stamp, answer = plant.call("GET", "recalls", seconds=2)
    return stamp["code"] == 200 and any(r["gauge"] == gauge and r["applied"] for r in json.loads(answer)["recalls"])


def recalls(fleet: Fleet, rng: random.Random) -> None:
    """Recalls each gauge in turn, and ends most of the recalls."""
    while not fleet.stopping.wait(rng.uniform(1, 4)):
        gauge, plant = f"G-{fleet.gauge}", rng.choice(fleet.plants)
        step = {"kind": "recall", "part": RECALLS, "gauge": gauge, "text": "out of calibration"}
        since = datetime.fromtimestamp(now() - 3, UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
        end, step = step | {"kind": "end-recall"}, step | ({"since": since} if fleet.gauge % 2 else {})
        before = [plant.read(part) for part in SHOP] if plant.read(SHOP[0])["code"] == 200 else []
        event = order(plant, f"recall-{gauge}", [step])
        for read in [it for it in before if it["code"] == event["code"] == 200 and it["shows"]["status"] == "released"][
            :3
        ]:
            watchers.exported(plant, read["part"])  # The plant may not have voided its values yet.
        if event["code"] != 200:
            insist(fleet, rng, f"recall-{gauge}", step, tried=1)
        elif within(3, partial(is_applied, plant, gauge)):
            pairs = [(read, plant.read(read["part"])) for read in before]
            sound = [pair for pair in pairs if all((r["code"], r["life"]) == (200, event["life"]) for r in pair)]
            bases = {a["part"]: [a["basis"], b["basis"]] for a, b in sound}
            fleet.events.append({"is": "applied", "node": plant.name, "gauge": gauge, "bases": bases})
        fleet.gauge += 1
        if not fleet.stopping.wait(rng.uniform(0, 3)) and rng.random() < 0.7:
            insist(fleet, rng, f"end-{gauge}", end)

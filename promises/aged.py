"""Clients that leave parts alone until plants have dropped them or tablets have let go of them, and then come back."""

import base64
import itertools
import json
import random
from collections import deque
from datetime import UTC, datetime

import clients
import watchers
from calls import order
from loads import load_file
from nodes import Fleet, Node, now
from parts import FILED, revise
from record import Json

OLD_S = 25
VIEWS = ("reading", "deep", "trail", "known", "listing")


def photo(part: str, rng: random.Random, size: int) -> Json:
    attachment = {"name": "p.jpg", "type": "image/jpeg", "base64": base64.b64encode(rng.randbytes(size)).decode()}
    return {"kind": "note", "part": part, "text": "see", "attachment": attachment}


def ballast(fleet: Fleet, rng: random.Random) -> None:
    """A megabyte a second, so that a plant's log holds about 10 s of history."""
    for n in itertools.takewhile(lambda _: not fleet.stopping.wait(0.7), itertools.count()):
        # Only the text takes room in the log of a finalised plant.
        texts = [base64.b64encode(rng.randbytes(400_000)).decode() for _ in range(2)]
        notes = [photo(f"ballast/{n}", rng, 20_000) | {"text": text} for text in texts]
        clients.record(fleet, fleet.bulk, rng, f"ballast.{n}", 0, notes)
        fleet.bulk.sync(rng.choice(fleet.plants), 2)


def look(node: Node, part: str, view: str) -> tuple[Json, str | None]:
    """The part's status, or `absent`, or `there` from a view that has no status. None if the node would not say."""
    match view:
        case "reading":
            stamp, reading = node.reading(part)
            shown = reading and reading["status"]
        case "deep":
            stamp, body = node.call("POST", "reading", {"part": part, "deep": True}, 12)
            shown = json.loads(body or "{}").get("status")
        case "trail":
            stamp, body = node.get("trail", part=part)
            shown = "there" if body else "absent"
        case "known":
            stamp, shown = node.call("POST", "known", {"parts": [part]}, 12)[0], "there"
        case "listing":
            stamp, pages = watchers.listing(node, prefix=part)
            shown = next((row["status"] for page in pages for row in page["parts"] if row["part"] == part), "absent")
        case "work":
            stamp, body = node.call("POST", "work", {"parts": [part]})
            shown = next((row.get("status") for row in json.loads(body or "{}").get("parts", [])), None)
        case _:
            release = {"key": f"dry-{part}", "by": "quality", "steps": [{"kind": "release", "part": part}]}
            stamp, body = node.call("POST", "dry-run", release, 12)
            reasons = {blocker["reason"] for blocker in json.loads(body or "{}").get("blockers", [])}
            shown = "absent" if "no-revision" in reasons else "there" if reasons else "released"
    return stamp, {200: shown or None, 404: "absent"}.get(stamp["code"])


def glance(node: Node, old: Json, view: str, **more: object) -> None:
    stamp, shown = look(node, old["part"], view)
    first = {key: old["first"][key] for key in ("node", "life", "t0", "t1")}
    told = {"part": old["part"], "view": view, "shown": shown, "first": first, "is_bad": old["is_bad"]}
    node.events.append(stamp | told | more | {"is": "glance"})


def borrow(tablet: Node, plant: Node, old: Json) -> None:
    """A tablet follows the part for one sync."""
    with tablet.listing:
        added = tablet.dropped is not None and tablet.call("PATCH", "worklist", {"add": [old["part"]]})[0]
    if added and added["code"] == 200:
        sync = tablet.sync(plant, 12, "aimed")
        if sync["code"] == 200 and sync["life"] == added["life"]:
            glance(tablet, old, "reading", synced=sync["t0"], synced_life=sync["life"])
    tablet.events.append(tablet.call("PATCH", "worklist", {"drop": [old["part"]]})[0] | {"is": "unfollow"})


def revisit(fleet: Fleet, rng: random.Random, old: Json, key: str) -> None:
    plant, part, first = rng.choice(fleet.plants), old["part"], old["first"]
    for n in range(rng.randint(1, 3)):
        plant, draw = plant if rng.random() < 0.7 else rng.choice(fleet.plants), rng.random()
        if draw < 0.35:
            glance(plant, old, rng.choice([*VIEWS, "dry-run"]))
        elif draw < 0.55:
            order(plant, first["key"], first["steps"], retry=True, seconds=12)
        elif draw < 0.6 and not old["is_bad"] and (plant.name, plant.life) == (first["node"], first["life"]):
            stamp, _ = plant.call("POST", "orders", {"key": first["key"], "by": "another", "steps": first["steps"]})
            fleet.events.append(stamp | {"is": "reuse", "key": first["key"], "held": stamp["life"] == first["life"]})
        elif draw < 0.7:
            order(plant, f"{key}-{n}", [{"kind": "release", "part": part}], allow_stale=True, seconds=12)
        elif draw < 0.8:
            order(plant, f"{key}-{n}", [{"kind": "hold", "part": part, "ref": "late", "text": "wait"}], seconds=12)
            glance(plant, old, "reading")
        elif draw < 0.85:
            watchers.exported(plant, part)
        elif draw < 0.93:
            borrow(old["tablet"], plant, old)
        else:
            count = {"kind": "count", "part": part, "counter": "cycles", "delta": 1}
            clients.record(fleet, old["tablet"], rng, f"{key}.{n}", 0, [count], is_plain=True)


def old_parts(fleet: Fleet, rng: random.Random, name: int) -> None:
    """A bad part has a hold that is never lifted."""
    resting: deque[Json] = deque()
    for n in itertools.takewhile(lambda _: not fleet.stopping.wait(0.25), itertools.count()):
        part, plant, is_bad = f"OLD/{name}{n:05}", rng.choice(fleet.plants), rng.random() < 0.5
        hold = {"kind": "hold", "part": part, "ref": "first", "text": "wait"}
        steps = [revise(part, "A"), hold if is_bad else {"kind": "release", "part": part}]
        if (first := order(plant, part, steps, seconds=2, **({} if is_bad else {"allow_stale": True})))["answer"]:
            resting.append({"part": part, "first": first, "is_bad": is_bad, "since": now()})
            resting[-1]["tablet"] = rng.choice([fleet.tablets[1], *fleet.tablets[8:]])
            if rng.random() < 0.1:
                borrow(resting[-1]["tablet"], plant, resting[-1])  # Its later patches then have old causes.
        for k in range(3):
            if resting and resting[0]["since"] < now() - OLD_S:
                revisit(fleet, rng, old := resting.popleft(), f"old-{name}-{n}-{k}")
                resting += [old | {"since": now()}] * (rng.random() < 0.5)


def load(tablet: Node, rng: random.Random, file: Json) -> None:
    """Loads a log of results under a new name. Each row has a characteristic of its own."""
    part, rows = file["part"], file["rows"]
    if not rows or rng.random() < 0.5:
        at = datetime.fromtimestamp(now() - 2, UTC).strftime(",%Y-%m-%dT%H:%M:%SZ") if file["is_dated"] else ""
        rows += [f"{part},R{len(rows) + n},10.{rng.randrange(10, 99)},9,11{at}\n" for n in range(2)]
    text = "part,characteristic,value,lower,upper" + ",timestamp" * file["is_dated"] + "\n" + "".join(rows)
    tablet.events.append(load_file(tablet, rng, part, text) | {"is": "load", "rows": len(rows)})


def spent_parts(fleet: Fleet, tablet: Node, rng: random.Random) -> None:
    """Flags parts that the tablet does not follow, with photos that fill its budget, and loads files for others."""
    spent: list[Json] = []
    for n in itertools.takewhile(lambda _: not fleet.stopping.wait(0.6), itertools.count()):
        part, name = f"SPENT/{tablet.name}/{n:04}", f"spent.{tablet.name}.{n}"
        flag = {"kind": "flag", "part": part, "code": "DENT", "text": "dent"}
        count = {"kind": "count", "part": part, "counter": "cycles", "delta": 1}
        first = clients.record(fleet, tablet, rng, name, 0, [flag, count, photo(part, rng, 200_000)], is_plain=True)
        file = {"part": f"{FILED}{tablet.name}/{n:04}", "rows": [], "is_dated": rng.random() < 0.5}
        if first["ids"]:
            spent.append({"part": part, "first": first, "is_bad": True, "file": file})
            load(tablet, rng, file)
        if rng.random() < 0.3:
            tablet.sync(rng.choice(fleet.plants), 3)
        for k, old in enumerate(rng.choices(spent, k=3) if spent else []):
            draw, is_same_disk = rng.random(), old["first"]["life"] == tablet.life
            if draw < 0.2 and is_same_disk:
                stamp, answer = clients.send(tablet, old["first"]["name"], old["first"]["body"])
                clients.note_repeat(tablet, old["first"], stamp, answer, stamp["life"] == old["first"]["life"])
            elif draw < 0.45 and is_same_disk:
                load(tablet, rng, old["file"])
            elif draw < 0.6:
                clients.record(fleet, tablet, rng, f"{name}.{k}", 0, [count | {"part": old["part"]}], is_plain=True)
            elif draw < 0.66:
                borrow(tablet, rng.choice(fleet.plants), old)
            elif draw < 0.7:
                watchers.exported(tablet, old["part"])
            glance(tablet, old, rng.choice([*VIEWS, "reading", "work"]))

"""The plain load: orders, shifts with photos, reads, and probes for half a shift."""

import base64
import itertools
import json
import random
from collections import Counter
from collections.abc import Iterable

import shop
import watchers
from calls import order
from nodes import Fleet, Node, now, sha
from parts import BUSY, CHANGING_LISTS, FOLLOWED, LAWS, SHARED, SHOP, UNFINALISED_LAWS, revise
from record import Json

ONCE_KEYS = ("majority-", "patient-")


def orders(fleet: Fleet, home: Node, rng: random.Random, name: str, rate: float) -> None:
    holds: list[Json] = []
    due, count = now(), 0
    while not fleet.stopping.wait(max(0, due - now())):
        due, count = max(due + 1 / rate, now() - 1), count + 1
        key, draw = f"{name}-{count}", rng.random()
        options: Json = {}
        part = rng.choice(BUSY if rng.random() < 0.2 else SHARED)
        if draw < 0.1:
            steps = [revise(part, "A")]
        elif draw < 0.4:
            steps = [{"kind": "release", "part": rng.choice(holds)["part"] if holds and draw < 0.2 else part}]
            options = {"allow_stale": True} if rng.random() < 0.3 else {}
        elif len(holds) > 2:
            hold = holds.pop(0)
            steps = [{"kind": "lift", "part": hold["part"], "hold": hold["ref"]}]
        else:
            parts = sorted({part, rng.choice(SHARED)}) if draw > 0.8 else [part]
            steps = [{"kind": "hold", "part": each, "ref": key, "text": "wait"} for each in parts]
            options = {"min_copies": rng.choice([2, 3])} if rng.random() < 0.1 else {}
            if fleet.theme.sites > 1 and rng.random() < 0.1:
                options["min_sites"] = rng.randint(1, fleet.theme.sites)
        event = order(home, key, steps, **options)
        if event["code"] != 200 or rng.random() < 0.03:
            event = order(rng.choice(fleet.plants), key, steps, retry=True, **options)
        if event["code"] == 200 and steps[0]["kind"] == "hold":
            holds += steps
        if event["code"] == 200 and rng.random() < 0.01:
            plant = next(plant for plant in fleet.plants if plant.name == event["node"])
            if plant.life == event["life"]:
                stamp, _ = plant.call("POST", "orders", {"key": key, "by": "another", "steps": steps})
                fleet.events.append(stamp | {"is": "reuse", "key": key, "held": stamp["life"] == event["life"]})
        if event["code"] == 200 and rng.random() < 0.03:
            part, basis = rng.choice(list(event["answer"]["bases"].items()))
            rng.choice(fleet.plants).read(part, basis=basis, wait_ms=400)


def repeated_releases(fleet: Fleet, rng: random.Random) -> None:
    """Repeats an accepted release at any plant, between two readings of its part."""
    while not fleet.stopping.wait(0.1):
        orders = (it for it in fleet.events[-5_000:] if it["is"] == "order" and it["answer"] and len(it["steps"]) == 1)
        accepted = [
            it for it in orders if it["answer"]["verdict"] == "accepted" and it["steps"][0]["kind"] == "release"
        ]
        # The keys that are left out have checks of their own, on each call.
        firsts = [it for it in accepted if it["steps"][0]["part"] in FOLLOWED and not it["key"].startswith(ONCE_KEYS)]
        if firsts:
            plant, first = rng.choice(fleet.plants), rng.choice(firsts)
            before = plant.read(part := first["steps"][0]["part"])
            again = order(plant, first["key"], first["steps"], retry=True, seconds=7)
            is_accepted = again["answer"] and again["answer"]["verdict"] == "accepted" and before["code"] == 200
            after = plant.read(part)
            if is_accepted and all(after.get(field) == before[field] for field in ("basis", "life")):
                told = {"is": "repeated-release", "part": part, "status": before["shows"]["status"]}
                fleet.events.append(again | told)


def reads(fleet: Fleet, rng: random.Random) -> None:
    earlier: list[Json] = []
    while not fleet.stopping.wait(0.025):
        node = rng.choice(fleet.plants if rng.random() < 0.75 else fleet.tablets)
        if earlier and rng.random() < 0.35:
            old, latest = rng.choice(earlier), LAWS if fleet.is_finalised else UNFINALISED_LAWS
            node.read(old["part"], basis=old["basis"], laws=rng.choice([1, 2, 3, 4, 5, latest, latest, latest]))
        elif (event := node.read(rng.choice(BUSY if rng.random() < 0.15 else FOLLOWED)))["code"] == 200:
            earlier.append(event)


def probe(plant: Node, parts: list[str]) -> None:
    """Are the first, middle and last parts of one shift all there, or none, at one frontier?"""
    stamp, frontier = plant.frontier()
    if frontier:
        reads = [plant.read(part, frontier=frontier) for part in parts]
        marked = all(read["shows"]["pieces"] for read in reads if read["code"] == 200)
        codes = [read["code"] for read in reads]
        plant.events.append(stamp | {"is": "probe", "parts": parts, "codes": codes, "marked": marked})


def probes(fleet: Fleet, rng: random.Random) -> None:
    while not fleet.stopping.wait(0.06):
        if fleet.shifts:
            probe(rng.choice(fleet.plants), rng.choice(fleet.shifts[-4:]))


def make_shift(rng: random.Random, name: str, size: int, shared: list[str]) -> list[Json]:
    own = [f"{name}/{n * 400 // max(size, 50_000)}" for n in range(size)]
    patches: list[Json] = []
    for n, part in enumerate(own + [part for part in shared for _ in range(rng.randint(1, 4))]):
        patch: Json = {"part": part}
        if n % 7 == 3 or n >= size and rng.random() < 0.4:
            patch |= {"kind": "count", "counter": "cycles", "delta": 1}
        elif rng.random() < min(0.1, 1.5 / (size + 1)):
            photo = base64.b64encode(rng.randbytes(rng.choice([2_000, 40_000, 400_000]))).decode()
            attachment = {"name": "p.jpg", "type": "image/jpeg", "base64": photo}
            patch |= {"kind": "note", "text": "see", "attachment": attachment}
        else:
            patch |= {"kind": "measure", "characteristic": "C1", "value": f"{rng.uniform(9.5, 10.5):.4f}"}
            patch |= {"verdict": "fail"} if rng.random() < 0.01 else {}
        patches.append(patch)
    return patches


def send(tablet: Node, key: str | None, body: bytes, seconds: float = 15) -> tuple[Json, Json | None]:
    headers = {"Content_Type": "application/x-ndjson"} | ({"Idempotency_Key": key} if key else {})
    stamp, answer = tablet.call("POST", "patches", body, seconds, **headers)
    return stamp, json.loads(answer) if stamp["code"] == 200 else None


def record(
    fleet: Fleet,
    tablet: Node,
    rng: random.Random,
    name: str,
    size: int,
    more: Iterable[Json] = (),
    is_plain: bool = False,
    is_keyed: bool = True,
    seconds: float = 15,
) -> Json:
    """Records one shift in one call. With no answer it is sent again under its key, but never to another disk."""
    shared = [] if is_plain or tablet.name == "tablet-bulk" else [rng.choice(BUSY), *rng.sample(SHARED, 3)]
    life, began = tablet.life, now()
    for part in shared:
        tablet.read(part)
    patches = make_shift(rng, name, size, shared)
    patches += [patch for part in rng.sample(SHOP, 4) if shared for patch in shop.inspect(tablet, rng, part)]
    patches += more
    patches = [patch | {"source": f"{name}#{n}"} for n, patch in enumerate(patches)]
    body = "".join(json.dumps(patch) + "\n" for patch in patches).encode()
    for patch in patches:
        if attachment := patch.pop("attachment", None):
            patch["photo"] = sha(b"tl1b" + base64.b64decode(attachment["base64"]))
        if patch["kind"] == "stamp":  # A trail shows it in another form.
            del patch["stamp"], patch["signature"]
    told = {"is": "record", "name": name, "t0": began, "patches": patches, "ids": None, "is_keyed": is_keyed}
    fleet.events.intend(tablet.unanswered() | told)
    for _ in range(4 if is_keyed else 1):
        stamp, answer = send(tablet, name if is_keyed else None, body, seconds)
        if answer or fleet.stopping.wait(0.5) or tablet.life != life:
            break
    ids = answer and answer["ids"] or None
    if answer and not ids:  # An earlier try was saved, and the tablet has let go of it since.
        stamp |= {"code": 0, "is_let_go": True}
    event = stamp | told | {"ids": ids}
    fleet.events.append(event)
    marks = [patches[n]["part"] for n in (0, size // 2, size - 1)] if size > 400 else []
    if ids and marks:
        fleet.shifts.append(marks)
    if ids and shared:
        stamp, lines = tablet.get("trail", part=shared[-1])
        if stamp["code"] == 200:
            last = [json.loads(line) for line in lines.splitlines()[-20:]]
            fleet.events.append(stamp | {"is": "lines", "lines": last})
    return event | {"marks": marks, "body": body, "savings": {stamp["life"]: ids}, "untold": Counter()}


def new_parts(shift: Json, ids: list[str]) -> set[str]:
    """The parts of a call whose ids are not, all together, those of one earlier answer."""
    parts = [patch["part"] for patch in shift["patches"]]
    differing = (
        {part for part, id_, given in zip(parts, ids, saving, strict=True) if id_ != given}
        for saving in shift["savings"].values()
    )
    return set(parts).intersection(*differing)


def is_right_repeat(shift: Json, life: int, answer: Json) -> bool:
    """Judges the answer of a tablet that shows the call's last patch."""
    if life in shift["savings"]:
        return bool(answer["repeated"] and answer["ids"] == shift["savings"][life])
    new = new_parts(shift, answer["ids"])
    if shift["patches"][-1]["part"] in new:
        return False
    if answer["repeated"]:
        # Each repeat that got no answer may have saved a part once. Its ids are then judged like any saving's.
        return all(shift["untold"][part] > 0 for part in new)
    # A later disk saves it again in the parts where it does not hold it, and only there.
    return bool(new)


def repeat(tablet: Node, shift: Json) -> None:
    """Repeats an old call under its key, perhaps on a later disk, if the tablet shows one of its patches."""
    stamp, trail = tablet.get("trail", part=shift["patches"][-1]["part"])
    if f'"id":"{shift["ids"][-1]}"'.encode() in trail:
        again, answer = send(tablet, shift["name"], shift["body"])
        note_repeat(tablet, shift, again, answer, again["life"] == stamp["life"])


def note_repeat(tablet: Node, shift: Json, again: Json, answer: Json | None, is_shown: bool) -> None:
    told = {"name": shift["name"], "shown": is_shown, "first_life": shift["life"]}
    if answer and not answer["ids"]:  # The tablet has let go of one of its parts.
        told["same"] = answer["repeated"] and tablet.fleet.theme.budgets
    elif answer:
        told["same"] = is_right_repeat(shift, again["life"], answer)
        new = new_parts(shift, answer["ids"])
        if new or not answer["repeated"]:
            saved = {"is": "record", "name": shift["name"], "patches": shift["patches"], "again": True}
            tablet.events.append(again | saved | {"ids": answer["ids"]})
        shift["untold"] -= Counter(new if answer["repeated"] else ())
        shift["savings"].setdefault(again["life"], answer["ids"])
    elif again["life"] not in shift["savings"] and not 400 <= again["code"] < 500:
        shift["untold"].update({patch["part"] for patch in shift["patches"]})
    tablet.events.append(again | told | {"is": "repeat"})


def repeat_blind(tablet: Node, shift: Json) -> None:
    """Repeats an old call on a disk that may know nothing of it. If it is saved again, that is a shift of its own."""
    stamp, answer = send(tablet, shift["name"], shift["body"])
    if not answer or not answer["repeated"]:
        told = {"is": "record", "name": shift["name"], "patches": shift["patches"], "again": True}
        tablet.events.append(stamp | told | {"ids": answer and answer["ids"]})


def carry_file(tablet: Node, plant: Node) -> None:
    """Moves a tablet's history to a plant with no link."""
    known, frontier = plant.get("frontier")
    if known["code"] == 200:
        stamp, file = tablet.call("POST", "send", {"after": json.loads(frontier)})
        if stamp["code"] == 200:
            taken, answer = plant.call("POST", "receive", file, Content_Type="application/octet-stream")
            told = {"peer": plant.name, "peer_life": taken["life"] if taken["life"] == known["life"] else None}
            told |= {key: taken.get(key) for key in ("t1", "code", "error")} | {"t0": known["t0"], "sent": stamp["t0"]}
            tablet.events.append(stamp | told | {"is": "carried", "answer": json.loads(answer or "null")})


def note_unsent(tablet: Node) -> None:
    stamp, status = tablet.call("GET", "status", seconds=2)
    if stamp["code"] == 200:
        tablet.events.append(stamp | {"is": "unsent", "unsent": json.loads(status)["unsent"]})


def trickle(fleet: Fleet, tablet: Node, rng: random.Random) -> None:
    """Reads a part and writes one patch to it. At a connected tablet, those with no key ride along with its other messages."""
    listed, pace = [part for part in SHARED if part not in tablet.unlisted], fleet.theme.trickle_s
    for n in itertools.takewhile(lambda _: not fleet.stopping.wait(rng.uniform(0.2, 1.8) * pace), itertools.count()):
        tablet.read(part := rng.choice(listed))
        patches, name = make_shift(rng, "", 0, [part])[:1], f"trickle.{tablet.name}.{fleet.mark}{n}"
        record(fleet, tablet, rng, name, 0, patches, is_plain=True, is_keyed=rng.random() < 0.3)
        if rng.random() < 0.3:
            note_unsent(tablet)


def shifts(fleet: Fleet, tablet: Node, rng: random.Random) -> None:
    count, large, earlier = 0, rng.randrange(1, 60), []
    while not fleet.stopping.wait(rng.uniform(0.2, 1.6)):
        if fleet.holding_back.is_set():
            continue
        count += 1
        size = rng.choice([3_000, 10_000, 50_000]) if count == large else rng.choice([0, 0, 10, 100, 600])
        shift = record(fleet, tablet, rng, f"{tablet.name}.{fleet.mark}{count}", size)
        earlier += [shift] if shift["ids"] and size <= 600 else []
        draw = rng.random()
        if draw < (0.15 if tablet.peers else 0.5):
            if tablet.sync(rng.choice(fleet.plants + fleet.afar))["code"] == 200:
                watchers.deep(tablet, rng.choice(SHOP[:12]))
                for part in rng.sample(FOLLOWED, 4) + [rng.choice(BUSY)]:
                    tablet.read(part)
        elif draw > 0.88:
            tablet.sync(rng.choice([other for other in fleet.tablets if other is not tablet]))
        elif draw > 0.85:
            carry_file(tablet, rng.choice(fleet.plants))
        if fleet.theme.repeats_blind:
            for old in (old for old in earlier[-5:] if old["life"] != tablet.life and rng.random() < 0.6):
                repeat_blind(tablet, old)
        elif earlier and rng.random() < 0.25:
            repeat(tablet, rng.choice(earlier[-8:]))
        if tablet.name in CHANGING_LISTS and rng.random() < 0.3:
            tablet.follow(tuple(rng.sample(FOLLOWED, len(FOLLOWED) // 2)))
        note_unsent(tablet)

"""spec/photos.md: a photographer, and a reader who follows each photo from its tablet to the archives."""

import itertools
import json
import random

import clients
from aged import photo
from nodes import Fleet, Node, sha

WATCHED_MAX = 200


def take(fleet: Fleet, tablet: Node, rng: random.Random, name: str, count: int) -> None:
    """Records some photos in one call."""
    notes = [photo(f"PHOTO/{name}", rng, rng.choice([300, 30_000, 150_000])) for _ in range(count)]
    shift = clients.record(fleet, tablet, rng, name, 0, notes, is_plain=True)
    fleet.photos += [patch["photo"] for patch in shift["patches"] if shift["ids"]]


def photographer(fleet: Fleet, tablet: Node, rng: random.Random) -> None:
    for n in itertools.takewhile(lambda _: not fleet.stopping.wait(1), itertools.count()):
        take(fleet, tablet, rng, f"photos.{tablet.name}.{n}", rng.randint(1, 3))
        tablet.sync(rng.choice(fleet.plants), 3)


def reader(fleet: Fleet, rng: random.Random) -> None:
    """Notes which photos a plant calls archived, and reads photos of any age at any plant."""
    archived = set[str]()
    while not fleet.stopping.wait(0.15):
        plant, watched = rng.choice(fleet.plants), [it for it in fleet.photos if it not in archived][-WATCHED_MAX:]
        stamp, body = plant.call("POST", "held-photos", {"ids": watched})
        if new := stamp["code"] == 200 and json.loads(body)["archived"]:
            archived.update(new)
            fleet.events.append(stamp | {"is": "photos-archived", "photos": new})
        if fleet.photos:
            wanted = rng.choice(fleet.photos[-rng.choice([10, len(fleet.photos)]) :])
            stamp, body = rng.choice(fleet.plants).call("GET", f"photo?id={wanted}", seconds=3)
            fleet.events.append(stamp | {"is": "photo", "photo": wanted, "sha": sha(b"tl1b" + body)})

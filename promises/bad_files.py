"""P5: hands plants suffix files with an unknown schema, a broken chain or changed bytes, and one sound file."""

import json
import random
from functools import partial

import seals
from nodes import Fleet, Node, within
from parts import LAWS


def hand(plant: Node, case: str, body: bytes, sound: bool = False) -> int:
    stamp, _ = plant.call("POST", "receive", body, Content_Type="application/octet-stream")
    plant.events.append(stamp | {"is": "file", "case": case, "sound": sound})
    return int(stamp["code"])


def offer(fleet: Fleet, rng: random.Random) -> None:
    """Only `FORGED/first` and `FORGED/sound` may ever get in."""
    tablet, plant = fleet.forger, rng.choice(fleet.plants)
    tablet.call(
        "POST", "patches", {"kind": "tag", "part": "FORGED/first", "tag": "t"}, Content_Type="application/x-ndjson"
    )
    within(5, lambda: tablet.sync(plant)["code"] == 200)
    status = tablet.status()
    tip = json.loads(plant.get("frontier")[1])["chains"][status["writer"]][0]
    key = bytes.fromhex((tablet.data / "key").read_text())
    ids = [bytes.fromhex(text) for text in (status["fleet"], status["writer"], tip["id"])]
    pack = partial(seals.pack, key, ids[0], ids[1], ids[2])
    unsent = seals.file(pack(2, "FORGED/changed"))
    hand(plant, "unknown schema", seals.file(pack(2, "FORGED/schema", schema=2)))
    hand(plant, "unknown schema", seals.file(pack(2, "FORGED/schema", schema=LAWS + 1)))
    hand(plant, "unknown kind", seals.file(pack(2, "FORGED/kind", kind=23)))
    hand(
        plant, "sound pack, then unknown schema", seals.file(pack(2, "FORGED/half"), pack(2, "FORGED/schema", schema=2))
    )
    hand(plant, "another fleet", seals.file(seals.pack(key, bytes(32), ids[1], ids[2], 2, "FORGED/fleet")))
    hand(plant, "another key", seals.file(seals.pack(bytes(32), ids[0], ids[1], ids[2], 2, "FORGED/key")))
    hand(plant, "previous link changed", unsent.replace(ids[2], rng.randbytes(32)))
    for _ in range(20):
        place = rng.randrange(unsent.index(ids[1]) + 32, len(unsent))
        hand(
            plant,
            f"bit flipped at {place}",
            unsent[:place] + bytes([unsent[place] ^ 1 << rng.randrange(8)]) + unsent[place + 1 :],
        )
    for _ in range(5):
        hand(plant, "cut short", unsent[: rng.randrange(1, len(unsent))])
    hand(plant, "sound", seals.file(pack(2, "FORGED/sound")), sound=True)
    tablet.kill()
    fleet.nodes.remove(tablet)

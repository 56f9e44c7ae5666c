"""P5: hands plants suffix files with an unknown schema, a broken chain or changed bytes, and one sound file."""

import json
import random
import re
from functools import partial

import seals
from nodes import Fleet, Node, within
from parts import LAWS, PATIENCE_S

SEALED_HEAD = re.compile(rb"(\x83\x01|\x84\x02)\x86\x01\x58\x20")  # Up to the writer. The fourth byte is the version.
UNREAD = ("catching-up", "busy", "stopping", "storage", "disk-full")


def hand(plant: Node, case: str, body: bytes, sound: bool = False, may_be_away: bool = False) -> int:
    stamp, _ = plant.call("POST", "receive", body, PATIENCE_S, Content_Type="application/octet-stream")
    plant.events.append(stamp | {"is": "patient", "path": "receive"})
    if not may_be_away or stamp["code"] and stamp.get("problem") not in UNREAD:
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


def changed(suffix: bytes, place: int, mask: int) -> bytes:
    return suffix[:place] + bytes([suffix[place] ^ mask]) + suffix[place + 1 :]


def last_pack(suffix: bytes) -> int:
    """Where it starts. After the file's first line, each pack follows its length, in four bytes."""
    start = suffix.index(b"\n") + 1 + 4
    while (end := start + int.from_bytes(suffix[start - 4 : start])) < len(suffix):
        start = end + 4
    return start


def damaged_copies(suffix: bytes, is_bare: bool) -> dict[str, bytes]:
    """Only the last pack is damaged, so a plant that admits pack by pack would show the first."""
    start = last_pack(suffix)
    assert (suffix[start] == 0) == is_bare, "only a small pack is bare"
    copies = {"changed entry": changed(suffix, len(suffix) - 3, 1), "cut short": suffix[:-5]}
    if is_bare:
        previous = start + 1 + 32
        signature = previous + 32
    else:
        head = SEALED_HEAD.search(suffix, start)
        assert head, "the last pack is sealed"
        previous = head.end() + 32 + 1
        signature = previous + 34 + 1 + 2
        assert suffix[previous : previous + 2] == b"\x58\x20", "the last pack names a previous seal"
        copies["unknown version"] = changed(suffix, head.start() + 3, 3)
    copies |= {"broken chain": changed(suffix, previous + 9, 1), "bad signature": changed(suffix, signature + 9, 1)}
    return {f"{damage}, in a {'bare' if is_bare else 'sealed'} pack": copy for damage, copy in copies.items()}


def spoil_own_files(tablet: Node, rng: random.Random) -> dict[str, bytes]:
    """Damaged copies of files that the tablet itself has written. It never syncs, and is stopped afterwards."""
    copies: dict[str, bytes] = {}
    for n, count in enumerate([1, 1, 300]):
        measure = {"kind": "measure", "part": f"FORGED/{tablet.name}", "characteristic": "C1"}
        values = (measure | {"value": f"{rng.uniform(1, 49):.3f}"} for _ in range(count))
        body = "".join(json.dumps(value) + "\n" for value in values).encode()
        tablet.call("POST", "patches", body, 20, Content_Type="application/x-ndjson")
        file = tablet.call("POST", "send", {}, 20)[1]
        copies |= damaged_copies(file, is_bare=count == 1) if n else {}
    tablet.kill()
    tablet.fleet.nodes.remove(tablet)
    return copies


def courier(fleet: Fleet, rng: random.Random, copies: dict[str, bytes]) -> None:
    while not fleet.stopping.wait(1):
        hand(rng.choice(fleet.plants), *rng.choice(list(copies.items())), may_be_away=True)

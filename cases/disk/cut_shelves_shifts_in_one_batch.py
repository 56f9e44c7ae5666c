"""Wider damage to a shelf costs only the shift that it hits.

A tablet delivers a shift, and then seals 40 more offline, by writing files that never arrive. The delivered shift loses a sector, with its parity, so
the next start moves the 40 to the shelf, where they wait for it. Then the shelf loses a sector, with its parity, in the last of them.

Right: at least 30 reach the plant. Wrong: the cut shelved them in one batch, so none does.
With CONTROL=1 the first sector is not lost, and the second is the log's.
"""

import os

from _disk import CONTROL, lose_sector, records, stop

import twin
from outcome import given, reply, verdict, within


def lose(node: twin.Node, log: str, index: int) -> None:
    stop(node)
    packs = [record for record in records(node, log) if record[3] == "data" and record[2] > 2000]
    given(packs, f"the {log} has no shift")
    file, at, size, _ = packs[index]
    lose_sector(file, at + size // 2)
    node.start()


def shift() -> list[twin.Json]:
    return [{"kind": "note", "part": "P", "text": os.urandom(2000).hex()}, twin.measure("P", "C1", "11")]


with twin.fleet() as fleet:
    plant, tablet = fleet.plants(1)[0], fleet.tablet()
    tablet.follow("P")
    tablet.record(shift())
    tablet.sync(plant)
    for _ in range(40):
        tablet.record(shift())
        tablet.call("POST", "send", b"{}")
    if not CONTROL:
        lose(tablet, "log", 0)
    lose(tablet, "log" if CONTROL else "shelf", -1)
    within(5, lambda: reply(lambda: tablet.sync(plant)) and twin.kinds(plant, "P", "measure") > 30, every=1)
    left = twin.kinds(plant, "P", "measure") - 1
    verdict(left >= 30, f"{left} of 40 shifts reached the plant")

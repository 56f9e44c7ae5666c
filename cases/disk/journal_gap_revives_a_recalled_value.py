"""Damage to one batch of a journal must not make a later batch's void value count.

A gauge is recalled, and the recall ends. A tablet hears of that, and measures C2 of part P with the gauge. Two calls then bring old
values with no date, which are void: the first with a long note, and the second for C1. Wide damage takes the first of the two, which has
their run's header. The start joins the second to the run before the gap, whose header says that its values follow the recall's end.

Right: C1 stays void, and the release is rejected. Wrong: the recalled value counts, and P is released. CONTROL=1 loses no sector.
"""

import os

from _disk import CONTROL, lose_sector, records

import twin
from entries import release, require
from outcome import given, said, verdict

with twin.fleet() as fleet:
    plant, tablet = fleet.plants(1)[0], fleet.tablet()
    plant.order(require("P", ["C1", "C2"]))
    for key, *more in ["R-1"], ["R-1-end", "--end"]:
        twin.cli(
            "recall", "--data", plant.data, "--gauge", "G-3", "--key", key, "--by", "ana", "--text", "drift", *more
        )
    tablet.follow("P")
    tablet.sync(plant)
    old = {"gauge": "G-3", "at": "unknown"}
    tablet.record([twin.measure("P", "C2", "10.00") | {"gauge": "G-3"}])
    tablet.record(
        [twin.measure("P", "C2", "10.01") | old, {"kind": "note", "part": "P", "text": os.urandom(4000).hex()}]
    )
    tablet.record([twin.measure("P", "C1", "10.00") | old])
    tablet.kill()
    large = [record for record in records(tablet, "journal") if record[2] > 8000]
    given(large, "the note is not in the journal")
    if not CONTROL:
        lose_sector(large[0][0], large[0][1] + 4000)
    tablet.start().sync(plant)
    answer, reading = said(plant.order(release("P"))), plant.reading("P")
    verdict(answer == "rejected", f"{sorted(reading['measurements'])} count, and the release is {answer}")

"""A tablet hands two loads to a carrier, and is wiped. It syncs with a plant, and loads both again before the carrier delivers.

One is a timed log that has grown, and the other a sheet with its time in its head. Right: each row counts once.
With CONTROL=1 the carrier delivers first.
"""

import os

import twin
from nodes import wipe
from outcome import verdict

LOG = "Serial,Char,Value,Timestamp\nP,C1,10.01,2026-03-02 08:00:17\n"
JOB = "Inspection Date:,2026-03-02 08:00:17\nSerial,Char,Value\nP,C3,10.03\n"

with twin.fleet() as fleet:
    plant, tablet, carrier, file = fleet.lone_plant(), fleet.tablet(), fleet.tablet(), fleet.root / "a.csv"

    def load(text: str, offset: str) -> None:
        file.write_text(text)
        twin.cli("record", "--data", tablet.data, file, "--only-new", "--utc-offset", offset)

    for text in LOG, JOB:
        load(text, "+01:00")
    tablet.sync(carrier)
    wipe(tablet)
    if os.environ.get("CONTROL") == "1":
        carrier.sync(plant)
    tablet.start().sync(plant)
    for text in LOG + "P,C2,10.02,2026-03-02 08:01:17\n", JOB:
        load(text, "+01:00")
    for node in carrier, tablet:
        node.sync(plant)
    counts = [it["count"] for it in plant.reading("P")["measurements"].values()]
    verdict(counts == [1, 1, 1], f"the three rows count {counts} times")

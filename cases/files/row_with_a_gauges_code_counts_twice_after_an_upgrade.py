"""Two tablets load one timed file while they are apart, and one of them has the fourth release.

This release reads the row otherwise: it finds a code in the gauge, or a zone in the heading, or another instant. So the row is no copy.

Right: each part has as many values as one that only this release loaded. With CONTROL=1 this release does both loads.
"""

# expect: limit

# needs: earlier releases

import os

import twin
from outcome import verdict
from releases import earlier_release

CONTROL = os.environ.get("CONTROL") == "1"
SHEETS = {
    "PLAIN": "Serial,Char,Value,Date,Gauge\n@,C1,10.01,2026-03-01 08:00:17,Mic G-7\n",
    "CODE": "Serial,Char,Value,Date,Gauge\n@,C1,10.01,2026-03-01 08:00:17,Micrometer 07-114 (0-25mm)\n",
    "NUMBER": "Serial,Char,Value,Date,Gauge\n@,C1,10.01,2026-03-01 08:00:17,Height gauge No. 3\n",
    "ZONE": "Serial,Char,Value,Timestamp (UTC)\n@,C1,10.01,2026-03-01 08:00:17\n",
    "BOTH": "Serial,Char,Value,Timestamp,Time\n@,C1,10.01,2026-03-02T02:00:30Z,21:00:30\n",
}


def load(tablet: twin.Node, prefix: str) -> None:
    for name, text in SHEETS.items():
        file = tablet.data.with_name(f"{prefix}{name}.csv")
        file.write_text(text.replace("@", prefix + name))
        column = ["--column", "at=Timestamp (UTC)"] if name == "ZONE" else []
        twin.cli("record", "--data", tablet.data, file, "--utc-offset=-05:00", *column)


with twin.fleet() as fleet:
    plant = fleet.lone_plant()
    with earlier_release("TWINLAW" if CONTROL else "TWINLAW_FOURTH"):
        tablet = fleet.tablet()
        load(tablet, "P")
    tablet.kill()
    tablet.start().sync(plant)
    tablet = fleet.tablet()
    load(tablet, "P")
    tablet.sync(plant)
    load(tablet, "Q")
    tablet.sync(plant)
    counts = {it: [plant.reading(prefix + it)["measurements"]["C1"]["count"] for prefix in "PQ"] for it in SHEETS}
    wrong = {name: it for name, it in counts.items() if it[0] > it[1]}
    verdict(not wrong, f"the counts of two loads and of one are {wrong or counts}")

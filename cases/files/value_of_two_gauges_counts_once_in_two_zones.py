"""Two tablets in different time zones load one timed file while they are apart. Its value rests on two gauges.

The mark of such a row has the instant of its time, so the two loads differ in their marks.
Right: the value counts as often as after one load. With CONTROL=1 the zones are the same.
"""

import os

import twin
from outcome import verdict

CONTROL = os.environ.get("CONTROL") == "1"

with twin.fleet() as fleet:
    plant, file, counts = fleet.lone_plant(), fleet.root / "a.csv", []
    file.write_text("Serial;Char;Value;Gauge;Timestamp\nP;C1;10.01;G-3, G-7;2026-03-02 08:00:17\n")
    for offset in ("+00:00", "+00:00" if CONTROL else "+01:00"):
        tablet = fleet.tablet()
        twin.cli("record", "--data", tablet.data, file, "--utc-offset", offset)
        tablet.sync(plant)
        counts.append(plant.reading("P")["measurements"]["C1"]["count"])
    verdict(counts[0] == counts[1], f"the count goes from {counts[0]} to {counts[1]}")

"""Tablets in two time zones load two versions of a log while they are apart. A value with two gauges is on another line in each.

Neither its mark nor its line then shows that it is one row.
Right: the value counts as often as after one load. With CONTROL=1 the lines are the same.
"""

# expect: fail

from _faults import CONTROL

import twin
from outcome import verdict

with twin.fleet() as fleet:
    plant, file, counts = fleet.lone_plant(), fleet.root / "a.csv", []
    for offset, above in (("+00:00", ""), ("+01:00", "" if CONTROL else "P;C2;5;G-3;2026-03-02 09:00:17\n")):
        file.write_text(f"Serial;Char;Value;Gauge;Timestamp\n{above}P;C1;10.01;G-3, G-7;2026-03-02 08:00:17\n")
        tablet = fleet.tablet()
        twin.cli("record", "--data", tablet.data, file, "--utc-offset", offset)
        tablet.sync(plant)
        counts.append(plant.reading("P")["measurements"]["C1"]["count"])
    verdict(counts[0] == counts[1], f"the count goes from {counts[0]} to {counts[1]}")

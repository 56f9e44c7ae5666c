"""Three samples are each `cracked`, at one time. The fourth release loads the log, which then drops its oldest row. This release loads it.

Right: three findings at least. With CONTROL=1 the log keeps its oldest row.
"""

# needs: earlier releases

import os

import twin
from outcome import verdict
from releases import earlier_release

CONTROL = os.environ.get("CONTROL") == "1"

with twin.fleet() as fleet:
    file, tablets, oldest = fleet.root / "log.csv", [], "Q,C1,10.00,2026-03-01 07:00,1,\n"
    rows = "".join(f"P,C1,10.0{sample},2026-03-01 08:00,{sample},cracked\n" for sample in (1, 2, 3))
    for build, start in [("TWINLAW_FOURTH", oldest), ("TWINLAW", oldest if CONTROL else "")]:
        file.write_text("Serial,Char,Value,Date,Sample,Comment\n" + start + rows)
        with earlier_release(build):
            tablets.append(fleet.tablet())
            twin.cli("record", "--data", tablets[-1].data, file)
    plant = fleet.lone_plant()
    for tablet in tablets:
        tablet.kill()
        tablet.start().sync(plant)
    count = len(plant.reading("P")["open_findings"])
    verdict(count >= 3, f"three cracks are {count} findings")

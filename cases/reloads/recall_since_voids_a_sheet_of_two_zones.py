"""Two tablets in different zones load one sheet, whose time is in its head. Its gauge is then recalled since a time between the two instants.

One tablet had the plan of part P, and neither had that of Q. Right: either zone may be the true one, so both values are void, and both
verifiers find the rejections true. With CONTROL=1 the recall is since a later time than both instants, and both parts are released.
"""

import os
import subprocess

import twin
from entries import release
from outcome import finish

CONTROL = os.environ.get("CONTROL") == "1"

with twin.fleet() as fleet:
    plant, tablets, file = fleet.lone_plant(), [fleet.tablet(), fleet.tablet()], fleet.root / "a.csv"
    plant.order(twin.plan("P"), twin.plan("Q"))
    tablets[0].follow("P")
    file.write_text("Inspection Date:,2026-03-02 08:00:17\nSerial,Char,Value,Gauge\nP,C1,10.01,G-3\nQ,C1,10.02,G-3\n")
    for tablet, offset in zip(tablets, ("+01:00", "+09:00"), strict=True):
        tablet.sync(plant)
        twin.cli("record", "--data", tablet.data, file, "--utc-offset", offset)
    tablets[0].sync(plant)
    tablets[1].sync(plant)
    since = f"2026-03-02T{'08' if CONTROL else '03'}:00:00Z"
    plant.order({"kind": "recall", "gauge": "G-3", "since": since, "text": "dropped"})
    faults, export = [], fleet.root / "export"
    for part in "PQ":
        if (verdict := plant.order(release(part))["verdict"]) != ("accepted" if CONTROL else "rejected"):
            faults.append(f"the release of {part} is {verdict}")
        export.write_bytes(plant.call("GET", f"export?part={part}"))
        verified = subprocess.run([os.environ["TWINLAW_VERIFIER"], export], capture_output=True, check=False)
        if verified.stdout != twin.cli("replay", export).stdout:
            faults.append(f"the verifiers differ on {part}: {verified.stderr[:150]!r}")
finish(faults, "a recall spares the sheet only if it is older in both zones")

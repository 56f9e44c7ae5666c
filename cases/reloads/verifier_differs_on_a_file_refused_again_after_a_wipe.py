"""A failing sheet is refused, and its flag is disposed of. The tablet is wiped, and refuses the same sheet again.

Right: the verifier gives the plant's reading. With CONTROL=1 there is no wipe.
"""

import json
import os
import subprocess

from _reloads import load, sheet, sync_and_wipe, try_call

import twin
from outcome import verdict

with twin.fleet() as fleet:
    plant, tablet, export = fleet.lone_plant(), fleet.tablet(), fleet.root / "export"

    def refuse() -> None:
        load(tablet, plant, "only-new", "P,C1,10.01")
        try_call(tablet, plant, sheet("P,C1,10.07"), "plain")

    refuse()
    sync_and_wipe(tablet, plant)
    (finding,) = plant.reading("P")["open_findings"]
    plant.order({"kind": "dispose", "part": "P", "finding": finding["id"], "verdict": "no-defect"})
    refuse()
    tablet.sync(plant)
    export.write_bytes(plant.call("GET", "export?part=P"))
    verified = subprocess.run([os.environ["TWINLAW_VERIFIER"], export], capture_output=True, check=True)
    ours, theirs = plant.reading("P"), json.loads(verified.stdout)
    verdict(ours == theirs, f"the plant says {ours['status']}, and the verifier {theirs['status']}")

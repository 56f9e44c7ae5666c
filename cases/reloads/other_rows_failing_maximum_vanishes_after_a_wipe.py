"""A row's greatest reading fails, and is disposed of as no defect. The tablet is wiped, and loads another sheet with
`--only-new`. That one's row has another value and another least reading, and the same greatest.

Right: the second failure stops the release. With CONTROL=1 there is no wipe.
"""

from _reloads import record, sync_and_wipe

import twin
from outcome import verdict

with twin.fleet() as fleet:
    plant, tablet = fleet.lone_plant(), fleet.tablet()

    def load(name: str, values: str) -> None:
        file = fleet.root / name
        file.write_text(f"Serial,Characteristic,Value,Min,Max,Lower,Upper\nP,C1,{values},9.95,10.05\n")
        record(tablet, plant, file, "--only-new")

    plant.order({"kind": "revise", "part": "P", "revision": "A", "characteristics": []})
    load("first.csv", "10.01,9.99,10.06")
    sync_and_wipe(tablet, plant)
    (finding,) = plant.reading("P")["open_findings"]
    plant.order({"kind": "dispose", "part": "P", "finding": finding["id"], "verdict": "no-defect"})
    load("second.csv", "10.04,10.02,10.06")
    tablet.sync(plant)
    answer = plant.order({"kind": "release", "part": "P"})["verdict"]
    verdict(answer == "rejected", f"after the second row's failure, the release is {answer}")

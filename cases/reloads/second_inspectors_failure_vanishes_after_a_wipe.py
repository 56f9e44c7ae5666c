"""One inspector fails a part, and that is disposed of as no defect. The tablet is wiped. A second inspector fails the part too,
and loads that sheet with `--only-new`.

Right: the second failure stops the release. With CONTROL=1 there is no wipe.
"""

from _reloads import record, sync_and_wipe

import twin
from outcome import given, verdict

with twin.fleet() as fleet:
    plant, tablet = fleet.lone_plant(), fleet.tablet()

    def fail_by(inspector: str) -> None:
        file = fleet.root / f"{inspector}.csv"
        file.write_text(f"Serial,Characteristic,Value,Lower,Upper,Inspector\nP,C1,10.06,9.95,10.05,{inspector}\n")
        record(tablet, plant, file, "--only-new")

    plant.order({"kind": "revise", "part": "P", "revision": "A", "characteristics": []})
    fail_by("ana")
    sync_and_wipe(tablet, plant)
    (finding,) = plant.reading("P")["open_findings"]
    disposal = plant.order({"kind": "dispose", "part": "P", "finding": finding["id"], "verdict": "no-defect"})
    given(disposal["verdict"] == "accepted", "the disposition is rejected")
    fail_by("bob")
    tablet.sync(plant)
    answer = plant.order({"kind": "release", "part": "P"})["verdict"]
    verdict(answer == "rejected", f"after the second inspector's failure, the release is {answer}")

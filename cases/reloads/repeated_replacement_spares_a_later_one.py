"""A sheet is replaced under a key. The tablet is restored, and replaces the sheet by yet another. The client then repeats its
call, before any sync.

Right: the last sheet's value counts.
"""

import shutil

from _reloads import call

import twin
from outcome import verdict


def sheet(value: str) -> str:
    return f"part,characteristic,value\nP,C1,{value}\n"


with twin.fleet() as fleet:
    plant, tablet = fleet.lone_plant(), fleet.tablet()
    call(tablet, plant, sheet("10.01"), "plain")
    twin.cli("backup", "--data", tablet.data, "--output", fleet.root / "backup")
    call(tablet, plant, sheet("10.02"), "replace", "key")
    tablet.sync(plant)
    tablet.kill()
    shutil.rmtree(tablet.data)
    twin.cli("restore", fleet.root / "backup", "--data", tablet.data)
    call(tablet.start(), plant, sheet("10.30"), "replace")
    call(tablet, plant, sheet("10.02"), "replace", "key")
    tablet.sync(plant)
    greatest = plant.reading("P")["measurements"]["C1"]["max"]
    verdict(greatest == "10.30", f"the last sheet has 10.30, and the greatest value that counts is {greatest}")

"""An upgraded plant's folder is moved to another disk by copying, and the plant is founded again. It is then rolled back.

Right: cb3e7c20 does not take the folder for a new copy, and releases. With CONTROL=1 the folder stays.
"""

# needs: earlier releases

import shutil
from collections.abc import Iterator

from _upgrade import CONTROL, FIFTH, Release, check, stop

import twin
from entries import release, revise
from outcome import attempt, said


def scenario(fleet: twin.Fleet, earlier: Release) -> Iterator[str]:
    with earlier.running():
        plant = fleet.enrol("plant").start()
    plant.order(revise("SN-1"))
    stop(plant)
    stop(plant.start())
    if not CONTROL:
        plant.data = shutil.copytree(plant.data, fleet.root / "moved")
    plant.start().found(force=True)
    stop(plant)
    with earlier.running():
        plant.start()
    if (answer := said(attempt(lambda: plant.order(release("SN-1"))))) != "accepted":
        yield f"after the roll back, the release is {answer}"


check(scenario, "the plant releases after the roll back", FIFTH)

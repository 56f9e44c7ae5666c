"""A lone plant's backup from before its first order, made by an earlier release, is restored to a plant that counts.

Right: the restored plant counts. With CONTROL=1 the plant took an order before the backup.
"""

# needs: earlier releases

from collections.abc import Iterator

from _upgrade import CONTROL, FIRST, LAST, PREVIOUS, Release, check, restored, stop

import twin
from entries import hold
from outcome import within


def scenario(fleet: twin.Fleet, earlier: Release) -> Iterator[str]:
    with earlier.running():
        plant = fleet.enrol("plant").start()
        if CONTROL:
            plant.order(hold("SN-1"))
        twin.cli("backup", "--data", plant.data, "--output", fleet.root / "backup")
    stop(plant)
    plant = restored(fleet, fleet.root / "backup", "restored").start()
    if not within(10, lambda: plant.status()["counts"]):
        yield "the restored plant does not count"


check(scenario, "the restored plant counts", FIRST, PREVIOUS, LAST)

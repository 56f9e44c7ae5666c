"""A lone plant's backup from before its first order, made by an earlier release, cannot know whether its fleet has grown.

Right: the restored plant helps no release, also after a restart, until `found --force`.
With CONTROL=1 the plant took an order before the backup.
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
    plant = restored(fleet, fleet.root / "backup", "restored")
    for _ in range(2):
        plant.start()
        if within(1, lambda: plant.status()["out_of_touch_with"] != ["its fleet"]):
            yield "the restored plant takes itself for the whole fleet"
        stop(plant)
    plant.start().found(force=True)
    if not within(30, lambda: plant.status()["counts"] and not plant.status()["out_of_touch_with"]):
        yield "found --force does not end the wait"


check(scenario, "the restored plant waits for an operator", FIRST, PREVIOUS, LAST)

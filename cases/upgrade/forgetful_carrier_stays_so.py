"""A carrier that an earlier release made forget a shift must pass it on once it is upgraded.

Under an earlier release, a tablet that follows everything takes another's crack, and is killed before it has saved its marks. The
writer is lost. The carrier is upgraded, and takes the old marks to be true of its whole log. It gets a work list, and syncs with a plant.

Right: `unsent` counts the crack, and the plant gets it. Wrong: `unsent` is 0, the sync says 200, and the only copy is never offered.
With CONTROL=1 the carrier runs for 12 s more before it is killed.
"""

# needs: earlier releases

import time
from collections.abc import Iterator

from _upgrade import CONTROL, Release, check, crack, stop

import twin
from outcome import reply, within
from twin import Fleet


def scenario(fleet: Fleet, earlier: Release) -> Iterator[str]:
    with earlier.running():
        plant, writer, carrier = fleet.plants(1)[0], fleet.tablet(), fleet.tablet()
        twin.cli("follow", "--data", carrier.data, "--all")
        carrier.record([twin.measure("Z", "C1", "10")])
        carrier.sync(plant)
        time.sleep(1)
        writer.record([crack("P")])
        writer.sync(carrier)
        time.sleep(12 if CONTROL else 0)
        carrier.kill()
        stop(writer, plant)
    plant.start()
    unsent = carrier.start().status()["unsent"]
    carrier.follow("Q")
    synced = [reply(lambda: carrier.sync(plant)) for _ in range(3)]
    if not within(3, lambda: plant.trail("P")):
        yield f"the plant lacks the crack; `unsent` was {unsent}, and the syncs gave {synced}"


check(scenario, "the crack reached the plant")

"""Three plants of four are upgraded from release 0.1.0, and retire the dead fourth as the changelog says.

Right: `retire` needs no `--force`. With CONTROL=1 the fleet is upgraded from the next release.
"""

# needs: earlier releases

from collections.abc import Iterator

from _upgrade import CONTROL, FIRST, PREVIOUS, Release, check, stop, told

import twin
from entries import hold
from nodes import mesh
from outcome import within


def scenario(fleet: twin.Fleet, earlier: Release) -> Iterator[str]:
    with earlier.running():
        *plants, dead = mesh(fleet, 4)
        for plant in plants:
            plant.order(hold(plant.data.name))
    stop(dead, *plants)
    for plant in plants:
        plant.start(*{*plants, dead} - {plant}, ready=False)
    retire = lambda: twin.cli("retire", "--data", plants[0].data, dead.data.name, check=False)
    if not within(15, lambda: retire().returncode == 0, every=1):
        yield f"`retire` gives {told(retire())}"


check(scenario, "the dead plant is retired", PREVIOUS if CONTROL else FIRST)

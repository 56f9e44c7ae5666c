"""Three plants of four are upgraded from release 0.1.0, which kept no list, and go on without the dead fourth.

Right: `found` refuses, and with `--force` the three count and start. With CONTROL=1 the fleet is upgraded from the next release.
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
    twin.until(lambda: all(plant.status() for plant in plants), "the plants answer")
    if not CONTROL and (plain := twin.cli("found", "--data", plants[0].data, check=False)).returncode == 0:
        yield f"`found` gives {told(plain)}"
    plants[0].found(force=True)
    names = sorted(plant.data.name for plant in plants)
    if not within(
        30, lambda: all((it := plant.status())["ready"] and it["counted_plants"] == names for plant in plants)
    ):
        yield f"the plants say {[plant.status()['waiting_for'] for plant in plants]}"


check(scenario, "the dead plant is retired", PREVIOUS if CONTROL else FIRST)

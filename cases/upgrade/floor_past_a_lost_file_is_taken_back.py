"""A plant of b026280d loses the oldest file of its log, and that release takes the gap for dropped history.

After the upgrade the plant reports the loss, and gets that history from the other plant. With CONTROL=1 no file is lost.
"""

# needs: earlier releases

import os
from collections.abc import Iterator

import _upgrade
from _archives import dropped, fill, start
from _upgrade import FOURTH, Release, stop, troubles

import twin
from entries import hold
from nodes import status_of
from outcome import given, within

CONTROL = os.environ.get("CONTROL") == "1"


def scenario(fleet: twin.Fleet, earlier: Release) -> Iterator[str]:
    archives, parts = [fleet.root / "a", fleet.root / "b"], list[str]()
    for archive in archives:
        archive.mkdir()

    def hold_another() -> bool:
        parts.append(f"P-{len(parts)}")
        plants[0].order(hold(parts[-1]))
        return dropped(plants) > 0

    with earlier.running():
        plants = [fleet.enrol("plant"), fleet.enrol("plant")]
        start(plants, archives)
        given(fill(plants[0], fleet.tablet(), hold_another), "nothing is dropped")
        twin.converge(plants)
        stop(*fleet.nodes)
        if not CONTROL:
            min((plants[1].data / "store").glob("log.v*")).unlink()
        start(plants[1:], archives, "--start-alone")
        stop(plants[1])

    start(plants, archives)
    yield from troubles(plants[0])
    if bool(plants[1].status()["recovery"]["losses"]) == CONTROL:
        yield f"the plant reports {plants[1].status()['recovery']}"
    if not within(90, lambda: all(status_of(plants[1], part) == "held" for part in parts)):
        yield f"the held parts read { {status_of(plants[1], part) for part in parts} }"


_upgrade.check(scenario, "a loss is reported if there was one, and each part is held", FOURTH)

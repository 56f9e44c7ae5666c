"""P8. A keyed call that e3b2326 saved counts once with its repeat, however long it is.

Under e3b2326 a tablet is backed up, takes one keyed call of 70,000 different counts on one part, and delivers it. That is more than one
run holds. Both nodes are upgraded, and the tablet is restored. Its client repeats the call offline, and the tablet syncs.

Right: the plant counts each once. With CONTROL=1 the call has 700 counts, which fit in one run.
"""

# needs: earlier releases

from collections.abc import Iterator

import _upgrade
from _upgrade import CONTROL, PREVIOUS, Release, count, keyed_call, restored, stop, upgrade

import twin
from outcome import given

DELTAS = range(1, 701 if CONTROL else 70_001)
CALL, TOTAL = [count("P", delta) for delta in DELTAS], str(sum(DELTAS))


def scenario(fleet: twin.Fleet, earlier: Release) -> Iterator[str]:
    with earlier.running():
        plant, tablet = fleet.plants(1)[0], fleet.tablet()
        twin.cli("backup", "--data", tablet.data, "--output", fleet.root / "backup")
        keyed_call(tablet, "run-1", CALL)
        tablet.sync(plant)
    given(plant.reading("P")["counters"]["cycles"] == TOTAL, "the call is not delivered")
    stop(tablet)
    upgrade([plant])
    tablet = restored(fleet, fleet.root / "backup", "again").start()
    given("ids" in keyed_call(tablet, "run-1", CALL), "the repeat is refused")
    tablet.sync(plant)
    if (cycles := plant.reading("P")["counters"]["cycles"]) != TOTAL:
        yield f"one keyed call that adds {TOTAL} counts {cycles}"


_upgrade.check(scenario, "the call counts once", PREVIOUS)

# needs: earlier releases
"""A tablet is backed up, and the fleet is upgraded. P is reworked, and Q's gauge is voided. One keyed call measures both again, and both
are released. The backup is restored for the first time, and the client repeats the call offline.

Right: both stay released. With CONTROL=1 the backup is made after the upgrade.
"""

from collections.abc import Iterator

from _upgrade import CONTROL, Release, check, gauged, keyed_call, restored, stop

import twin
from entries import release
from outcome import given
from twin import Fleet


def scenario(fleet: Fleet, earlier: Release) -> Iterator[str]:
    good = [gauged(part, "G") for part in "PQ"]
    with earlier.running():
        plant, tablet = fleet.lone_plant(), fleet.tablet()
        plant.order(*map(twin.plan, "PQ"))
        tablet.follow(*"PQ")
        tablet.sync(plant)
        finding, _ = tablet.record([twin.measure("P", "C1", "11"), good[1]])
        tablet.sync(plant)
        twin.cli("backup", "--data", tablet.data, "--output", fleet.root / "before")
        stop(plant, tablet)
    plant.start(options=["--start-alone"])
    tablet.start()
    twin.cli("backup", "--data", tablet.data, "--output", fleet.root / "after")
    plant.order(
        {"kind": "dispose", "part": "P", "finding": finding, "verdict": "rework"},
        {"kind": "void", "part": "Q", "gauge": "G", "text": "dropped"},
    )
    tablet.sync(plant)
    keyed_call(tablet, "again", good)
    tablet.sync(plant)
    given(plant.order(*map(release, "PQ"))["verdict"] == "accepted", "they were not released")

    tablet.kill()
    tablet = restored(fleet, fleet.root / ("after" if CONTROL else "before"), "restored").start()
    given("ids" in keyed_call(tablet, "again", good), "the repeat failed")
    tablet.sync(plant)
    if (statuses := [plant.reading(part)["status"] for part in "PQ"]) != ["released"] * 2:
        yield f"after the repeat, P and Q read {statuses}"


check(scenario, "both parts stay released")

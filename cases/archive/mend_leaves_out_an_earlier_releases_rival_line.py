"""Under b026280d both sides of a split make eras and drop history. A plant of the shorter line, which has a hold, is backed up.

The split heals. After the upgrade the archives are moved with `mend`, and `verify` passes. The backup is then restored.
Right: that plant reads the hold. With UNHEALED=1 the split lasts until the upgrade, and no backup is used.
With CONTROL=1 the plants go on with the first archives.
"""

# needs: earlier releases
# run: last

import os
import shutil
import time
from pathlib import Path

from _rot import archive, folders
from _shares import CONTROL, naming

import splits
import twin
from entries import hold, photo, revise
from nodes import status_of
from outcome import attempt, given, verdict, within
from releases import earlier_release
from twin import Node

HEALS = os.environ.get("UNHEALED") != "1"

with splits.fleet() as fleet:
    old, new, net = folders(fleet, "west", "east"), folders(fleet, "new-west", "new-east"), splits.Net(fleet)

    def start(some: list[Node], shares: list[Path]) -> None:
        for plant in some:
            net.start(plant, *plants, site="here", ready=False, options=["--disk-budget", "32MiB", *naming(*shares)])
        within(45, lambda: all(plant.status()["ready"] for plant in some))

    def fill(plant: Node, count: int) -> None:
        tablet = fleet.tablet()
        for number in range(count):
            tablet.record([photo(f"{tablet.data.name}-{number}", 900_000)[0]])
            plant.order(hold(f"{tablet.data.name}-{number}"))
            attempt(lambda: tablet.sync(plant))
            time.sleep(0.5)
        time.sleep(5)

    with earlier_release("TWINLAW_FOURTH"):
        plants = [net.enrol() for _ in range(6)]
        start(plants, old)
        twin.until(lambda: all(len(plant.status()["counted_plants"]) == 6 for plant in plants), "all count")
        fleet_id, holder = plants[0].status()["fleet"], plants[3]
        plants[0].order(revise("P"))
        fill(plants[0], 2)
        net.split(*plants[:3])
        time.sleep(10)
        holder.order(hold("P"))
        fill(plants[0], 40)
        fill(holder, 24)
        given(within(30, lambda: holder.status()["archive"]["floor_era"] > 4), "the shorter line is not dropped")
        twin.cli("backup", "--data", holder.data, "--output", fleet.root / "backup")
        if HEALS:
            net.split()
            twin.converge(plants, 120)
            fill(plants[0], 4)
    for node in fleet.nodes:
        node.kill()
    net.split()
    codes = [archive("mend", fleet_id, old + new), archive("verify", fleet_id, new)]
    had, got = (len(list(share.glob("objects/*/*"))) for share in (old[0], new[0]))
    archive("accept", fleet_id, new)
    start(plants, old if CONTROL else new)
    if HEALS:
        holder.kill()
        shutil.rmtree(holder.data)
        twin.cli("restore", fleet.root / "backup", "--data", holder.data)
        start([holder], old if CONTROL else new)
    is_held = within(60, lambda: status_of(holder, "P") == "held")
    verdict(
        is_held, f"mend and verify exit with {codes}, and copy {got} of {had} objects. P reads {status_of(holder, 'P')}"
    )

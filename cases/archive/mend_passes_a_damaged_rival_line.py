"""Both sides of a split make eras, and the shorter line has a hold. One archive loses that line's volume.

`mend` must put it back, or fail. So must `mend` and `verify` once the lines have met. With CONTROL=1 the volume is of the longer line.
"""

import time
from pathlib import Path

from _rot import archive, exports, folders
from _shares import CONTROL, naming

import splits
import twin
from entries import hold, release, revise
from outcome import finish, given
from twin import Node

with splits.fleet() as fleet:
    shares, net, faults = folders(fleet, "west", "east"), splits.Net(fleet), []
    plants = [net.enrol() for _ in range(6)]
    for plant in plants:
        net.start(plant, plants[0], site="here", options=["--disk-budget", "32MiB", *naming(*shares)])
    twin.until(lambda: all(len(plant.status()["counted_plants"]) == 6 for plant in plants), "all count")
    fleet_id = plants[0].status()["fleet"]

    def make_an_era(plant: Node, marker: str) -> Path:
        """Gives its volume in the first share."""
        before = set(shares[0].glob("objects/*/[!.]*"))
        plant.order(hold(marker))
        splits.backlog(plant, 14)
        twin.until(lambda: all(exports(plant, share, marker) for share in shares), "an era", 120)
        time.sleep(3)
        return max(set(shares[0].glob("objects/*/[!.]*")) - before, key=lambda file: file.stat().st_size)

    plants[0].order(revise("P"), release("P"))
    make_an_era(plants[0], "COMMON")
    net.split(*plants[:3])
    time.sleep(10)
    longer = [make_an_era(plants[0], f"LONG-{number}") for number in range(3)]
    plants[3].order(hold("P"))
    shorter = make_an_era(plants[3], "SHORT")
    given((shares[0] / "lines").exists(), "there is no rival line")
    lost = longer[0] if CONTROL else shorter
    lost.unlink()
    if archive("mend", fleet_id, shares) == 0 and not lost.exists():
        faults.append(
            f"mend exits with 0 and leaves the gap. That share exports P: {exports(plants[0], shares[0], 'P')}"
        )
    net.split()
    twin.converge(plants, 90)
    for number in range(2):
        make_an_era(plants[0], f"MERGED-{number}")
    if archive("mend", fleet_id, shares) == archive("verify", fleet_id, shares) == 0 and not lost.exists():
        copied = archive("mend", fleet_id, [shares[0], *folders(fleet, "new")])
        faults.append(f"after the merge, verify exits with 0 too. Copying that share exits with {copied}")
    finish(faults, "the volume is back")

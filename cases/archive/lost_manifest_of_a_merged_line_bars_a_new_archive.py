"""A split left a rival line of eras, which has long been merged. One archive is lost, and the other has a flipped bit in that line's manifest.

`mend --accept-loss` must make a new archive a copy. With CONTROL=1 the bit is in that line's volume.
"""

import re
import time
from pathlib import Path

from _rot import archive, exports, flip, folders
from _shares import CONTROL, naming

import splits
import twin
from entries import hold, release, revise
from outcome import given, verdict
from twin import Node

with splits.fleet() as fleet:
    (old, lost, new), net = folders(fleet, "old", "lost", "new"), splits.Net(fleet)
    plants = [net.enrol() for _ in range(6)]
    for plant in plants:
        net.start(plant, plants[0], site="here", options=["--disk-budget", "32MiB", *naming(old, lost)])
    twin.until(lambda: all(len(plant.status()["counted_plants"]) == 6 for plant in plants), "all count")
    fleet_id = plants[0].status()["fleet"]

    def make_an_era(plant: Node, marker: str) -> Path:
        """Gives its volume."""
        before = set(old.glob("objects/*/[!.]*"))
        plant.order(hold(marker))
        splits.backlog(plant, 14)
        twin.until(lambda: all(exports(plant, share, marker) for share in (old, lost)), "an era", 120)
        time.sleep(3)
        return max(set(old.glob("objects/*/[!.]*")) - before, key=lambda file: file.stat().st_size)

    plants[0].order(revise("P"), release("P"))
    make_an_era(plants[0], "COMMON")
    net.split(*plants[:3])
    time.sleep(10)
    for number in range(3):
        make_an_era(plants[0], f"LONG-{number}")
    volume = make_an_era(plants[3], "SHORT")
    said = twin.cli("archive", "verify", *naming(old), "--fleet", fleet_id, check=False).stdout.decode()
    tips = re.findall(r"with the manifest (\w{64})", said)
    given(tips, "there is no rival line")
    net.split()
    twin.converge(plants, 90)
    for number in range(2):
        make_an_era(plants[0], f"MERGED-{number}")
    for plant in plants:
        plant.kill()
    given(archive("verify", fleet_id, [old]) == 0, "the lines are not merged")
    flip(volume if CONTROL else old / "objects" / tips[0][:2] / tips[0])
    done = twin.cli("archive", "mend", *naming(old, new), "--fleet", fleet_id, "--accept-loss", check=False)
    is_copy = exports(plants[0], new, "P")
    verdict(is_copy, f"the new archive gives P: {is_copy}. mend says: {done.stdout.decode()[:160]!r}")

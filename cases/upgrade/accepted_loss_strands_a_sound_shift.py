"""Accepting a loss must not cost a tablet the sound shift that lies on its shelf.

Under e3b2326 a tablet loses a sector of the lanes that it fetched, and that release leaves its own undamaged shift on the shelf.
The operator installs the present build and takes a backup first, as the changelog says. `backup` fails, and says to remove
`store/damaged-log-*`. The operator does. The first start then rescues nothing, because it does that only while such a file is there.

Right: the failing value reaches the plant. Wrong: it never does, although each sync succeeds, and the part is released.
CONTROL=1 removes the file after the first start.
"""

# needs: earlier releases

from collections.abc import Iterator

import _upgrade
from _upgrade import CONTROL, PREVIOUS, Release, stop, told

import twin
from entries import photo, release, require
from nodes import status_of
from outcome import attempt, given, reply, said, within


def scenario(fleet: twin.Fleet, earlier: Release) -> Iterator[str]:
    with earlier.running():
        plant, other, tablet = fleet.plants(1)[0], fleet.tablet(), fleet.tablet()
        plant.order(require("P", ["C1"]))
        other.follow("P")
        other.sync(plant)
        other.record([twin.measure("P", "C1", "10.00"), *twin.shift("OTHER", 20, 4000)])
        other.sync(plant)
        tablet.follow("P", *(f"OTHER/SN-{n:07}" for n in range(20)))
        tablet.sync(plant)
        fetched = tablet.status()["log_bytes"]
        tablet.record([twin.measure("P", "C1", "11.00"), photo("P", 400_000)[0]])
        given(within(15, lambda: tablet.status()["log_bytes"] > 400_000), "the tablet sealed nothing in its pause")
        tablet.record([twin.measure("Q", "C1", "10.00")])
        tablet.call("POST", "send", b"{}")
        stop(tablet)
        _upgrade.lose_sector(min(tablet.data.glob("store/log.v1.*")), fetched // 2)
        tablet.start()
    stop(plant, tablet)
    plant.start()
    if CONTROL:
        stop(tablet.start())
    print("backup:", told(twin.cli("backup", "--data", tablet.data, "--output", fleet.root / "backup", check=False)))
    for file in tablet.data.glob("store/damaged-*"):
        file.unlink()
    tablet.start()
    for _ in range(4):
        synced = reply(lambda: tablet.sync(plant))
        if within(2, lambda: status_of(plant, "P") == "nonconforming"):
            return
    answer = said(attempt(lambda: plant.order(release("P"))))
    yield f"the failing value is not at the plant after 4 syncs (the last: {synced}), and the release is {answer}"


_upgrade.check(scenario, "the shift reached the plant", PREVIOUS)

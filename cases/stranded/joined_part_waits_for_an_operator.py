"""A part that joins a tablet's list must be served, with no operator.

A fleet of one plant takes an order on Z. The first tablet fetches it, and delivers one shift on Y and Z as a suffix file.
A second tablet fetches Y. Then the plant is restored to before the order, and the first tablet loses its store, so the order is on
no disk. The plant is given the file again, and puts Z on hold. The second tablet adds Z to its list, and syncs again and again.

Right: within 5 s it shows the hold. It waits instead, since it shows the shift on Y, and the shift's run on Z has lost its parent.
With CONTROL=1 the lost order is on X, to which the shift also writes.
"""

# expect: fail

import _faults
import twin
from _faults import CONTROL
from entries import hold
from nodes import wipe
from outcome import given, reply, verdict, within

LOST = "X" if CONTROL else "Z"

with _faults.fleet() as fleet:
    (plant,), first, second = fleet.plants(1), fleet.tablet(), fleet.tablet()
    plant.order(twin.plan("Y"))
    twin.cli("backup", "--data", plant.data, "--output", fleet.root / "backup")
    plant.order(twin.plan(LOST))
    first.follow(LOST)
    first.sync(plant)
    first.record([twin.measure(part, "C1", "10.00") for part in sorted({LOST, "Y", "Z"})])
    twin.cli("send", "--data", first.data, "--output", fleet.root / "shift")
    twin.cli("receive", "--data", plant.data, fleet.root / "shift")
    second.follow("Y")
    second.sync(plant)
    given(twin.kinds(second, "Y", "measure") == 1, "the second tablet has not fetched Y")

    _faults.restore(plant, fleet.root / "backup")
    wipe(first)
    plant.start()
    first.start()
    twin.cli("receive", "--data", plant.data, fleet.root / "shift", check=False)
    plant.order(hold("Z"))
    second.follow("Y", "Z")
    synced = []

    def is_served() -> bool:
        synced[:] = [reply(lambda: tablet.sync(plant)) for tablet in (first, second)]
        return synced[1] == "200" and second.reading("Z")["status"] == "held"

    verdict(within(5, is_served, every=1), f"the second tablet's last sync: {synced[1]}")

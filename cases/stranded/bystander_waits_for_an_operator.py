"""A tablet that has lost nothing must get its patches into the history, with no operator.

A fleet of one plant takes an order on X. The first tablet fetches it, records one shift on X and Y, and delivers that as a suffix
file. A second tablet fetches Y from the plant, and records a flag on it. Then the plant is restored to before the order, and the
first tablet loses its store, so the order is on no disk. The plant is given the file again, and both tablets sync with it again
and again. Every node is in reach, and each has said that it lacks the order.

Right: within 60 s the plant shows the second tablet's flag.
With CONTROL=1 the first tablet does not fetch the order, so its shift does not build on it.
"""

# expect: fail

import _faults
import twin
from _faults import CONTROL
from nodes import wipe
from outcome import given, reply, verdict, within

with _faults.fleet() as fleet:
    (plant,), first, second = fleet.plants(1), fleet.tablet(), fleet.tablet()
    plant.order(twin.plan("Y"))
    first.follow("X", "Y")
    first.sync(plant)
    twin.cli("backup", "--data", plant.data, "--output", fleet.root / "backup")
    plant.order(twin.plan("X"))
    if not CONTROL:
        first.sync(plant)
    first.record([twin.measure("X", "C1", "10.00"), twin.measure("Y", "C1", "10.00")])
    twin.cli("send", "--data", first.data, "--output", fleet.root / "shift")
    twin.cli("receive", "--data", plant.data, fleet.root / "shift")
    second.follow("Y")
    second.sync(plant)
    given(twin.kinds(second, "Y", "measure") == 1, "the second tablet has not fetched Y")
    second.record([{"kind": "flag", "part": "Y", "code": "crack", "text": "at the flange"}])

    _faults.restore(plant, fleet.root / "backup")
    wipe(first)
    plant.start()
    first.start()
    twin.cli("receive", "--data", plant.data, fleet.root / "shift", check=False)
    synced = []

    def is_shown() -> bool:
        synced[:] = [reply(lambda: tablet.sync(plant)) for tablet in (first, second)]
        return twin.kinds(plant, "Y", "flag") == 1

    if took := within(60, is_shown, every=1):
        verdict(True, f"the plant shows the flag after {took} s")
    status = plant.status()
    waits = [(kind, it["writer"], it["awaits"]) for kind in ("deferred", "stranded") for it in status[kind]]
    verdict(
        False,
        f"after 60 s Y reads {plant.reading('Y')['status']}, without the flag. Held, and whom it awaits: {waits}. The second tablet's sync: {synced[1]}",
    )

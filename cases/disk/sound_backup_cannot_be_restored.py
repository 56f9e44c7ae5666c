"""A backup that succeeded can be restored.

A tablet hands a shift to a carrier, and is restored from an older backup. The carrier gives that shift back. The tablet shelves it, and
rightly takes no lanes, since the carrier follows only one of its parts. It records a crack, and is backed up. To check the backup, `restore`
opens it. That admits the shelved shift, as every start does, so the history is no longer the one that the manifest names.

Right: the restored tablet has the crack. Wrong: `restore` refuses the only copy of it. With CONTROL=1 the shift is not given back.
"""

import shutil

from _disk import CONTROL

import twin
from entries import hold
from outcome import attempt, verdict

with twin.fleet() as fleet:
    plant, tablet, carrier = fleet.plants(1)[0], fleet.tablet(), fleet.tablet()
    plant.order(hold("A"))
    carrier.follow("A")
    carrier.sync(plant)
    tablet.follow("A", "B")
    first, second = fleet.root / "first", fleet.root / "second"
    twin.cli("backup", "--data", tablet.data, "--output", first)
    tablet.record([twin.measure("P", "C1", "10")])
    attempt(lambda: tablet.sync(carrier))
    tablet.kill()
    shutil.rmtree(tablet.data)
    twin.cli("restore", "--data", tablet.data, first)
    tablet.start()
    if not CONTROL:
        attempt(lambda: tablet.sync(carrier))
    tablet.record([twin.measure("Q", "C1", "11")])
    twin.cli("backup", "--data", tablet.data, "--output", second)
    tablet.kill()
    shutil.rmtree(tablet.data)
    restored = twin.cli("restore", "--data", tablet.data, second, check=False)
    if restored.returncode:
        verdict(False, f"restore says {restored.stderr.decode().strip()!r}")
    count = twin.kinds(tablet.start(), "Q", "measure")
    verdict(count == 1, f"the restored tablet has {count} of 1 measurements")

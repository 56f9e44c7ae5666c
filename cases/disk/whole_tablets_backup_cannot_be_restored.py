"""A backup that succeeded can be restored.

A tablet that follows everything delivers one shift to the plants, and hands its next to a carrier. It is restored from a backup that
is older than both. The carrier gives the second shift back, and the tablet shelves it, since it lacks the first. It records a crack,
and is backed up. To check the backup, `restore` opens it. That seals an empty first pack, so the hash changes and the entries do not.

Right: the restored tablet has the crack. Wrong: `restore` refuses the only copy of it. With CONTROL=1 the shift is not given back.
"""

import shutil
import time

from _disk import CONTROL

import twin
from outcome import verdict

with twin.fleet() as fleet:
    plants, tablet, carrier = fleet.plants(2), fleet.tablet(), fleet.tablet()
    twin.cli("follow", "--data", tablet.data, "--all")
    first, second = fleet.root / "first", fleet.root / "second"
    twin.cli("backup", "--data", tablet.data, "--output", first)
    tablet.record([twin.measure("A", "C1", "10")])
    for _ in range(3):
        tablet.sync(plants[0])
        time.sleep(0.5)
    tablet.record([twin.measure("B", "C1", "10")])
    tablet.sync(carrier)
    tablet.kill()
    shutil.rmtree(tablet.data)
    twin.cli("restore", "--data", tablet.data, first)
    tablet.start()
    if not CONTROL:
        tablet.sync(carrier)
    tablet.record([twin.measure("Q", "C1", "11")])
    twin.cli("backup", "--data", tablet.data, "--output", second)
    tablet.kill()
    shutil.rmtree(tablet.data)
    restored = twin.cli("restore", "--data", tablet.data, second, check=False)
    if restored.returncode:
        verdict(False, f"restore says {restored.stderr.decode().strip()!r}")
    count = twin.kinds(tablet.start(), "Q", "measure")
    verdict(count == 1, f"the restored tablet has {count} of 1 measurements")

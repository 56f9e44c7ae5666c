"""`unsent` counts the patches and photos that no plant has.

A tablet that follows everything is backed up, records 100 patches, and syncs. It is restored from the backup, records
nothing, and syncs again, which brings those patches back from the plant.

Right: `unsent` is 0 after that sync, or within 15 s. Wrong: it counts the 100 patches that the plant has just sent.

With CONTROL=1 the tablet is only restarted.
"""

# expect: fail

import os
import shutil

import twin
from outcome import given, verdict, within

with twin.fleet() as fleet:
    plant, tablet = fleet.plants(1)[0], fleet.tablet()
    tablet.call("PUT", "worklist", b'{"all": true}')
    backup = fleet.root / "backup"
    twin.cli("backup", "--data", tablet.data, "--output", backup)
    tablet.record(twin.measure("SN-1", f"C{n}", "10.00") for n in range(100))
    tablet.sync(plant)
    tablet.kill()
    if os.environ.get("CONTROL") != "1":
        shutil.rmtree(tablet.data)
        twin.cli("restore", backup, "--data", tablet.data)
    tablet.start().sync(plant)
    given(twin.kinds(plant, "SN-1", "measure") == 100, "the plant should have the patches")
    within(15, lambda: not tablet.status()["unsent"])
    unsent = tablet.status()["unsent"]
    verdict(not unsent, f"after a sync that succeeded, with every patch at the plant, unsent is {unsent}")

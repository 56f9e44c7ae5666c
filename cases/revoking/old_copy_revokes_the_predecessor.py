"""`revoke` shuts out the device that was meant, or refuses.

A copy of the fleet's folder is made. Tablet bay breaks, and a new one is enrolled as bay from the newer folder. It syncs
with the plant, and has recorded nothing yet. It is lost, and is revoked by name from the copy, at that plant.

Right: `revoke` refuses, or the new tablet is shut out. Wrong: it says "revoked bay", and the new one still syncs.
CONTROL=1 has the new tablet record a patch first.
"""

import os
import shutil

import twin
from outcome import attempt, verdict

with twin.fleet() as fleet:
    plant, old = fleet.plants(1)[0], fleet.tablet()
    plant.order(twin.plan("P"))
    old.record([twin.measure("P", "C1", "10.00")])
    old.sync(plant)
    old.kill()
    shutil.copytree(fleet.root / "fleet", fleet.root / "copy")
    twin.cli("enrol", fleet.root / "fleet", "--role", "tablet", "--name", old.data.name, "--data", fleet.root / "new")
    new = twin.Node(fleet.root / "new")
    fleet.nodes.append(new)
    new.start()
    new.follow("P")
    if os.environ.get("CONTROL"):
        new.record([twin.measure("P", "C1", "10.00")])
    new.sync(plant)
    done = twin.cli("revoke", fleet.root / "copy", "--name", old.data.name, "--data", plant.data, check=False)
    new.record([twin.measure("Q", "C1", "10.00")])
    synced = attempt(lambda: new.sync(plant))
    verdict(
        done.returncode or "http" in synced,
        f"revoke exits {done.returncode}: {(done.stdout + done.stderr).decode()!r}; the lost tablet's sync: {synced}",
    )

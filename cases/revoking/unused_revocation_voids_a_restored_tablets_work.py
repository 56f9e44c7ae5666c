"""`revoke` refuses if an unused revocation would void another device's later work that the plant holds (spec/revoking.md).

A tablet is lost, and `revoke --output` writes its file, which nobody receives. The tablet is restored from a backup and works on, so
its new seal has a lower number than the last trusted one. Later another device is revoked. The command compares only those numbers.

Right: the part that the restored tablet measured stays released. With CONTROL=1 the tablet is not restored.
"""

import shutil

import twin
from _commands import CONTROL, text
from entries import release, require
from outcome import given, verdict, within
from twin import measure

with twin.fleet() as fleet:
    plant, found, lost = fleet.lone_plant(), fleet.tablet(), fleet.tablet()
    root, backup, frontier = (fleet.root / name for name in ("fleet", "backup", "now.json"))
    plant.order(require("P", ["C1"]))
    found.follow("P")
    found.sync(plant)
    twin.cli("backup", "--data", found.data, "--output", backup)
    for part in "ABC":
        found.record([measure(part, "C1", "10.00")])
        found.sync(plant)
    twin.cli("frontier", "--data", plant.data, "--output", frontier)
    twin.cli("revoke", root, "--name", found.data.name, "--frontier", frontier, "--output", fleet.root / "unused")
    if not CONTROL:
        found.kill()
        shutil.rmtree(found.data)
        twin.cli("restore", backup, "--data", found.data)
        found.start()
    found.record([measure("P", "C1", "10.00")])
    found.sync(plant)
    given(plant.order(release("P"))["verdict"] == "accepted", "the part is not released")

    second = text(twin.cli("revoke", root, "--name", lost.data.name, "--data", plant.data, check=False))
    within(3, lambda: plant.reading("P")["status"] != "released")
    status = plant.reading("P")["status"]
    verdict(status == "released", f"the part reads {status} after {second}")

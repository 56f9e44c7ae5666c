"""A decree puts no unused revocation in force in silence.

A spare copy of the fleet's folder revokes one device. The first folder then writes the revocation of a lost tablet to a file. That
tablet is found, so nobody receives the file. Later the first folder revokes a third device. The plant holds a seal of the root with
the number of the unused one, so the command takes that revocation to be in force already.

Right: the command leaves the found tablet's values alone, or names that tablet. With CONTROL=1 the spare copy revokes nothing.
"""

import shutil

import twin
from _commands import CONTROL, text
from entries import release, require
from outcome import given, verdict, within
from twin import measure

with twin.fleet() as fleet:
    plant, found, first, third = fleet.lone_plant(), fleet.tablet(), fleet.tablet(), fleet.tablet()
    root, spare, frontier = (fleet.root / name for name in ("fleet", "spare", "now.json"))
    name = found.data.name
    plant.order(require("P", ["C1"]))
    found.follow("P")
    found.sync(plant)
    shutil.copytree(root, spare)
    twin.cli("frontier", "--data", plant.data, "--output", frontier)
    if not CONTROL:
        twin.cli("revoke", spare, "--name", first.data.name, "--data", plant.data)
    twin.cli("revoke", root, "--name", name, "--frontier", frontier, "--output", fleet.root / "unused")
    found.record([measure("P", "C1", "10.00")])
    found.sync(plant)
    given(plant.order(release("P"))["verdict"] == "accepted", "the part is not released")

    last = text(twin.cli("revoke", root, "--name", third.data.name, "--data", plant.data, check=False))
    within(3, lambda: plant.reading("P")["status"] != "released")
    status = plant.reading("P")["status"]
    verdict(status == "released" or name in last, f"the part that {name} measured reads {status} after {last}")

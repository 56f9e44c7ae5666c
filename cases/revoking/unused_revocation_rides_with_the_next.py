"""A tablet is lost, and `revoke --output` writes its file. The tablet is found, so nobody receives the file, and the tablet works on.
Later another device is revoked. That hands over the first revocation too, and says nothing of it.

Right: the second command leaves the first tablet's values alone, or names that tablet.
With CONTROL=1 the first file is never written.
"""

import twin
from _commands import CONTROL, text
from entries import release, require
from outcome import given, verdict, within
from twin import measure

with twin.fleet() as fleet:
    plant, found, lost = fleet.lone_plant(), fleet.tablet(), fleet.tablet()
    root, name = fleet.root / "fleet", found.data.name
    plant.order(require("P", ["C1"]))
    found.follow("P")
    found.sync(plant)
    twin.cli("frontier", "--data", plant.data, "--output", fleet.root / "now.json")
    if not CONTROL:
        print(
            text(
                twin.cli(
                    "revoke",
                    root,
                    "--name",
                    name,
                    "--frontier",
                    fleet.root / "now.json",
                    "--output",
                    fleet.root / "unused",
                )
            )
        )
    found.record([measure("P", "C1", "10.00")])
    found.sync(plant)
    given(plant.order(release("P"))["verdict"] == "accepted", "the part is not released")

    second = text(twin.cli("revoke", root, "--name", lost.data.name, "--data", plant.data, check=False))
    within(3, lambda: plant.reading("P")["status"] != "released")
    status = plant.reading("P")["status"]
    verdict(status == "released" or name in second, f"the part that {name} measured reads {status} after {second}")

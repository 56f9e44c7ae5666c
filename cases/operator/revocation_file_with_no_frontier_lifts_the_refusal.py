"""`revoke --data` voids another device's later work, if it was first run with `--last-seal` and `--output` (O15). Rank 2.

A tablet's revocation is written and never received, and the tablet works on. A second device is revoked to a file, with no frontier.
That only warns, and seals the decree. At the plant the command then counts as a repeat, which is never refused.

Right: the first tablet's part stays released. With CONTROL=1 the second file is never written.
"""

# expect: fail

from _tools import CONTROL, text

import twin
from entries import release, require
from outcome import given, verdict, within

with twin.fleet() as fleet:
    plant, found, lost = fleet.lone_plant(), fleet.tablet(), fleet.tablet()
    root, frontier = fleet.root / "fleet", fleet.root / "now.json"

    plant.order(require("P", ["C1"]))
    found.follow("P")
    found.sync(plant)
    twin.cli("frontier", "--data", plant.data, "--output", frontier)
    twin.cli("revoke", root, "--name", found.data.name, "--frontier", frontier, "--output", fleet.root / "found")
    found.record([twin.measure("P", "C1", "10.00")])
    found.sync(plant)
    given(plant.order(release("P"))["verdict"] == "accepted", "the part is not released")

    which = ("--name", lost.data.name, "--last-seal", "none")
    if not CONTROL:
        twin.cli("revoke", root, *which, "--output", fleet.root / "lost")
    said = text(twin.cli("revoke", root, *which, "--data", plant.data, check=False))
    within(3, lambda: plant.reading("P")["status"] != "released")
    status = plant.reading("P")["status"]
    verdict(status == "released", f"the part reads {status} after {said}")

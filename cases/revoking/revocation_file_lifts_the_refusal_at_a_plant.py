"""`revoke --data` voids another device's later work, if the same `revoke` was first run with `--output` (spec/revoking.md).

A tablet's revocation is written and never received, and the tablet works on. A second device is revoked to a file, with a frontier that
shows this work. That only warns, and seals the decree. At the plant the command then counts as a repeat, which is never refused.

Right: the first tablet's part stays released. With CONTROL=1 the second file is never written.
"""

import twin
from _commands import CONTROL, text
from entries import release, require
from outcome import given, verdict, within

with twin.fleet() as fleet:
    plant, found, lost = fleet.lone_plant(), fleet.tablet(), fleet.tablet()
    root, frontier = fleet.root / "fleet", fleet.root / "now.json"

    def revoke_to_a_file(name: str) -> None:
        twin.cli("frontier", "--data", plant.data, "--output", frontier)
        file = fleet.root / f"{name}.revocation"
        done = twin.cli("revoke", root, "--name", name, "--frontier", frontier, "--output", file, check=False)
        given(done.returncode == 0 or name == lost.data.name, text(done))

    plant.order(require("P", ["C1"]))
    found.follow("P")
    found.sync(plant)
    revoke_to_a_file(found.data.name)
    found.record([twin.measure("P", "C1", "10.00")])
    found.sync(plant)
    given(plant.order(release("P"))["verdict"] == "accepted", "the part is not released")

    if not CONTROL:
        revoke_to_a_file(lost.data.name)
    said = text(twin.cli("revoke", root, "--name", lost.data.name, "--data", plant.data, check=False))
    within(3, lambda: plant.reading("P")["status"] != "released")
    status = plant.reading("P")["status"]
    verdict(status == "released", f"the part reads {status} after {said}")

"""`revoke --data` voids another device's later work, if it was first run with `--last-seal` and `--output`.

A tablet's revocation is written and never received, and the tablet works on. A second device is revoked to a file, with no frontier.
That only warns, and seals the decree. The command is repeated at the plant, and then the file is received there.

Right: both are refused, and the first tablet's part stays released. Once that tablet is named in a `revoke` of its own, the second goes through.
With CONTROL=1 the second file is never written.
"""

import twin
from _commands import CONTROL, text
from entries import release, require
from outcome import finish, given, within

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
    commands = [("revoke", root, *which), *([] if CONTROL else [("receive", fleet.root / "lost")])]
    said = [text(twin.cli(*command, "--data", plant.data, check=False)) for command in commands]
    faults = [f"not refused: {words}" for words in said if f"revoke --name {found.data.name}" not in words]
    if within(3, lambda: plant.reading("P")["status"] != "released"):
        faults.append("the part is no longer released")
    for command in [("revoke", root, "--name", found.data.name), *commands]:
        twin.cli(*command, "--data", plant.data)
    finish(faults, "the unused revocation took effect only when it was named")

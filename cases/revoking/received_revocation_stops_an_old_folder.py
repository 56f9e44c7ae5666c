"""`revoke --frontier` refuses for a revocation that the plant has, if the folder is an old copy (spec/revoking.md).

A tablet is revoked with `--last-seal none`, and the folder is copied. The first folder then seals one more decree, and is lost. A frontier
names only the root's last seal, which the copy lacks. So all of the copy's revocations count as not received.

Right: with `--id`, as the docs say, another tablet is revoked, at the latest after the refusal's advice. With CONTROL=1 the copy lacks no decree.
"""

import shutil

import twin
from _commands import CONTROL, text
from outcome import verdict

with twin.fleet() as fleet:
    plant, stolen, broken, lost = fleet.lone_plant(), fleet.tablet(), fleet.tablet(), fleet.tablet()
    root, copy, frontier = (fleet.root / name for name in ("fleet", "copy", "now.json"))
    for tablet in (stolen, broken, lost):
        tablet.record([twin.measure("P", "C1", "10.00")])
        tablet.sync(plant)
    first = ("--name", stolen.data.name, "--last-seal", "none")
    twin.cli("revoke", root, *first, "--data", plant.data)
    shutil.copytree(root, copy)
    if not CONTROL:
        twin.cli("revoke", root, "--name", broken.data.name, "--data", plant.data)

    twin.cli("revoke", copy, *first, "--data", plant.data)
    twin.cli("frontier", "--data", plant.data, "--output", frontier)
    which = ("--name", lost.data.name, "--id", lost.status()["writer"])
    done = twin.cli("revoke", copy, *which, "--frontier", frontier, "--output", fleet.root / "file", check=False)
    verdict(done.returncode == 0, text(done))

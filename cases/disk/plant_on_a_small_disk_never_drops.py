"""A plant with two archives has the default budget, and a disk of 48 MiB. A tablet delivers 60 MB.

Right: the plant drops what is archived, and takes it all. With CONTROL=1 its budget is 32 MiB. It needs the right to mount.
"""

import os

from _disk import CONTROL
from _small import small_node

import twin
from outcome import reply, verdict, within

with twin.fleet() as fleet, small_node(fleet, "plant", "48m") as plant:
    options = ["--disk-budget", "32MiB"] if CONTROL else []
    for archive in fleet.root / "near", fleet.root / "far":
        archive.mkdir()
        options += ["--archive", str(archive)]
    plant.founds = True
    plant.start(options=options)
    tablet = fleet.tablet()
    for shift in range(60):
        tablet.record({"kind": "note", "part": f"SN-{shift}", "text": os.urandom(200_000).hex()} for _ in range(5))
        if not within(90, lambda: reply(lambda: tablet.sync(plant)) == "200", every=1):
            verdict(False, f"after {shift} MB the plant says: {plant.status()['disk_problem']}")
    verdict(True, "the plant took it all")

"""A plant with a budget of 256 MiB restarts while another program has filled its disk of 400 MiB. That file is then removed.

Right: with the room back, the plant goes by its budget again, and keeps the next 60 MB. With CONTROL=1 the file goes before the start.
It needs the right to mount.
"""

import os

from _disk import CONTROL, stop
from _small import fill, small_node

import twin
from entries import ballast
from outcome import verdict, within

with twin.fleet() as fleet, small_node(fleet, "plant", "400m") as plant:
    options, download = ["--disk-budget", "256MiB"], plant.data.parent / "download"
    for archive in fleet.root / "near", fleet.root / "far":
        archive.mkdir()
        options += ["--archive", str(archive)]
    plant.start(options=options)
    tablet = fleet.tablet()

    def deliver(megabytes: int) -> None:
        for _ in range(megabytes):
            tablet.record(ballast(os.urandom(4).hex(), 1 << 20))
            tablet.sync(plant)

    deliver(40)
    stop(plant)
    fill(plant)
    if CONTROL:
        download.unlink()
    plant.start(options=options)
    download.unlink(missing_ok=True)
    twin.until(lambda: not plant.status()["disk_problem"], "the plant sees the room")
    # It may rightly have dropped some while the disk was full.
    deliver(60)
    has_dropped = within(10, lambda: plant.status()["archive"]["floor_bytes"] > 42 << 20)
    said = plant.status()["archive"]
    verdict(
        not has_dropped, f"its budget is {said['budget_bytes'] >> 20} MiB, and it dropped {said['floor_bytes'] >> 20}"
    )

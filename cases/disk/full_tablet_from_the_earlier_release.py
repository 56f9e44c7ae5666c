"""A tablet whose disk filled up under version 0.1.0 must deliver what it acknowledged, once it is upgraded.

Version 0.1.0 acknowledges 50,000 measurements. Another program then fills the disk, and the tablet is upgraded. It tries a sync,
and then a suffix file on another disk. It needs the right to mount a small tmpfs.

Right: all the patches reach the plant, by either way.
With CONTROL=1 the present version records them.
"""

# needs: earlier releases

import contextlib

import _faults
import twin
from _faults import CONTROL
from mounts import small_disk
from nodes import serve
from outcome import reply, verdict
from releases import earlier_release

with _faults.fleet() as fleet, small_disk(fleet.root / "disk") as disk:
    (plant,) = fleet.plants(1)
    with contextlib.nullcontext() if CONTROL else earlier_release():
        tablet = _faults.enrol_on(fleet, disk, "tablet").start()
        saved = len(tablet.record(twin.shift("A")))
    _faults.fill(disk)
    tablet.kill()

    trouble = serve(tablet) or reply(lambda: tablet.sync(plant))
    sent = twin.cli("send", "--data", tablet.data, "--output", fleet.root / "suffix", check=False)
    twin.cli("receive", "--data", plant.data, fleet.root / "suffix", check=False)
    there = min(saved, plant.status()["entries"])
    verdict(
        there == saved,
        f"{there} of {saved} patches reached the plant. Start and sync: {trouble}. Send: {sent.stderr.decode().strip()[:120]}",
    )

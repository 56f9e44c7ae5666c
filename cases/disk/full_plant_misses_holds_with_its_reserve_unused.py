"""One of three plants has a full disk, and so lacks a tablet's last small shift. Another plant takes an order on a part of that shift, and
then a hold on a released part that has nothing to do with it.

Right: within 20 s the full plant shows the hold, or declines to read the part.
With CONTROL=1 the first order is left out. It needs the right to mount.
"""

# run: last

import shutil
import time

from _disk import CONTROL
from _small import fill, small_node

import twin
from nodes import start_all, status_of
from outcome import given, said, verdict, within

with twin.fleet() as fleet, small_node(fleet, "plant", "128m") as full:
    plants = [fleet.enrol("plant"), fleet.enrol("plant"), full]
    start_all(plants, plants)
    other, tablet = plants[0], fleet.tablet()
    tablet.record([twin.measure("SN-1", "C1", "10")])
    tablet.sync(other)
    given(said(other.order(twin.plan("SN-1"), {"kind": "release", "part": "SN-1"})) == "accepted", "no release")
    twin.converge(plants)
    fill(full)
    time.sleep(1)
    tablet.record([twin.measure("SN-2", "C1", "10")])
    tablet.sync(other)
    if not CONTROL:
        other.order(twin.plan("SN-2"))
    other.order({"kind": "hold", "part": "SN-1", "ref": "H-1", "text": "crack"})
    is_heard = within(20, lambda: status_of(full, "SN-1") != "released")
    free_kib = shutil.disk_usage(full.data).free >> 10
    verdict(
        is_heard,
        f"the full plant, with {free_kib} KiB of its reserve left, reads the held part as {status_of(full, 'SN-1')}",
    )

"""A plant starts on a full disk. The disk has room for a while, in which no order comes, and fills again.

Right: the plant has its room for holds, and gets the fleet's. With CONTROL=1 one order comes while there is room.
It needs the right to mount.
"""

# expect: fail
# run: last

import os
import shutil
import time
from pathlib import Path

from mounts import small_disk
from nodes import mesh, start_all, status_of
from outcome import verdict, within
from splits import CONTROL, fleet, hold, send


def fill(disk: Path, left_bytes: int) -> None:
    room = os.statvfs(disk)
    with open(disk / "fill", "wb") as file:
        os.posix_fallocate(file.fileno(), 0, room.f_bavail * room.f_frsize - left_bytes)


with fleet() as made, small_disk(made.root / "disk", "200m") as disk:
    other, *_, plant = plants = mesh(made, 4)
    plant.kill()
    plant.data = shutil.copytree(plant.data, disk / "plant", ignore=shutil.ignore_patterns("reserve"))
    fill(disk, 400 << 10)
    start_all([plant], plants)
    (disk / "fill").unlink()
    time.sleep(30)
    if CONTROL:
        send(other, hold("SN-1"))
        time.sleep(1)
    fill(disk, 0)
    for number in range(60):
        send(other, hold(f"P{number}", os.urandom(2000).hex()))
    has_it = within(8, lambda: status_of(plant, "P59") == "held")
    verdict(has_it, f"after 240 kB of holds, the last part is {status_of(plant, 'P59')} at the full plant")

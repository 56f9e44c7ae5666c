"""A tablet whose disk is full must deliver all that it acknowledged, also while the program that filled the disk keeps trying.

A tablet on a disk of 16 MiB acknowledges 50,000 measurements and a photo. Another program then fills the disk, and tries again
every 2 ms after each failure, as a stuck download or a busy log does. The tablet syncs with a plant, and then tries a suffix file.
It needs the right to mount a small tmpfs.

Right: everything reaches the plant. Wrong: the tablet gives up the room that it had kept, loses it, and cannot deliver.

With CONTROL=1 the other program stops once the disk is full.
"""

import threading
import time

from _disk import CONTROL

import twin
from entries import has_photo, photo
from mounts import small_disk
from outcome import given, reply, verdict, within

full, done = threading.Event(), threading.Event()


def fill(path) -> None:
    with open(path, "ab", buffering=0) as file:
        while not done.is_set() and not (CONTROL and full.is_set()):
            try:
                file.write(bytes(65536))
            except OSError:
                full.set()
                time.sleep(0.002)


with twin.fleet() as fleet, small_disk(fleet.root / "disk", "16m") as disk:
    plant, tablet = fleet.plants(1)[0], twin.Node(disk / "tablet")
    other = threading.Thread(target=fill, args=(disk / "download",))
    try:
        twin.cli("enrol", fleet.root / "fleet", "--role", "tablet", "--name", "tablet", "--data", tablet.data)
        (disk / "tablet.log").symlink_to(fleet.root / "tablet.log")
        note, picture = photo("P", 500_000)
        saved = len(tablet.start().record([*twin.shift("A"), note]))
        other.start()
        given(full.wait(10), "the disk does not fill")
        time.sleep(3)
        for _ in range(5):
            synced = reply(lambda: tablet.sync(plant))
            if within(2, lambda: plant.status()["entries"] >= saved and has_photo(plant, picture)):
                verdict(True, f"all {saved} patches reached the plant")
        print("send:", reply(lambda: tablet.call("POST", "send", b"{}")))
        verdict(False, f"{plant.status()['entries']} of {saved} acknowledged patches reached the plant; sync: {synced}")
    finally:
        done.set()
        tablet.kill()

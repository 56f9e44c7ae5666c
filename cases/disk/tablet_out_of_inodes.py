"""A tablet with a full disk still delivers all that it acknowledged. It needs the right to mount a small tmpfs.

Another program's small files use up the inodes of the tablet's disk, which has plenty of bytes left. The tablet then
records a flag with a photo of 2 MB, and syncs.

Right: the call is refused, or the plant gets the flag.
Wrong: the call is acknowledged, and both `sync` and `send` fail with "the disk is full", also after a restart.
CONTROL=1 leaves the inodes free.
"""

import contextlib
import itertools

import twin
from _commands import CONTROL, node_at, text
from entries import photo
from mounts import small_disk
from nodes import status_of
from outcome import reply, verdict

with twin.fleet() as fleet, small_disk(fleet.root / "disk", "100m", inodes=100) as disk:
    try:
        (plant,) = fleet.plants(1)
        twin.cli("enrol", fleet.root / "fleet", "--role", "tablet", "--name", "bay-1", "--data", disk / "bay-1")
        tablet = node_at(fleet, disk / "bay-1").start()
        tablet.record([twin.measure("A", "C1", "10.00")])
        tablet.sync(plant)
        with contextlib.suppress(OSError):
            for number in () if CONTROL else itertools.count():
                (disk / f"cache-{number}").touch()
        saved = reply(lambda: tablet.record([photo("A", 2_000_000)[0] | {"kind": "flag", "code": "crack"}]))
        synced = reply(lambda: tablet.sync(plant))
        print("send:", text(twin.cli("send", "--data", tablet.data, "--output", fleet.root / "file", check=False)))
        print("disk_free_bytes:", tablet.status()["disk_free_bytes"])
        status = status_of(plant, "A")
        verdict(
            saved != "200" or status == "nonconforming",
            f"recording got {saved}, the sync got {synced}, and the plant reads {status}",
        )
    finally:
        for node in fleet.nodes:
            node.kill()

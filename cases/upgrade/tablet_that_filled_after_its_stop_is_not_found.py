"""The commands deliver from a tablet whose disk filled up between its last stop under 0.1.0 and the upgrade.

That release kept no room, and removes `node.json` as it stops. Another program takes every block, so the present build has none for
that file. It needs the right to mount a small tmpfs.

Right: `twinlaw sync` delivers the crack. Wrong: it says that no node is running. Only the API or a `--peer` can deliver.
With CONTROL=1 the disk does not fill.
"""

# needs: earlier releases

import contextlib
from collections.abc import Iterator

from _upgrade import CONTROL, FIRST, Release, check, crack, stop, succeeds

import twin
from mounts import small_disk
from twin import Fleet, Node


def scenario(fleet: Fleet, earlier: Release) -> Iterator[str]:
    (plant,) = fleet.plants(1)
    with small_disk(fleet.root / "disk", "4m") as disk:
        fleet.nodes.append(tablet := Node(disk / "small"))
        (disk / "small.log").symlink_to(fleet.root / "small.log")
        with earlier.running():
            twin.cli("enrol", fleet.root / "fleet", "--role", "tablet", "--name", "small", "--data", tablet.data)
            tablet.start().record([crack("P")])
        stop(tablet)
        with open(disk / "download", "ab", buffering=0) as file, contextlib.suppress(OSError):
            while not CONTROL:
                file.write(bytes(4096))
        yield from succeeds("sync", "--data", tablet.start().data, plant.address)


check(scenario, "the command delivers", FIRST)

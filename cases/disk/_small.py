"""A tablet on a small disk of its own. It needs the right to mount a tmpfs."""

import contextlib
from collections.abc import Iterator

import twin
from mounts import small_disk


@contextlib.contextmanager
def small_tablet(fleet: twin.Fleet, size: str = "24m", inodes: int = 10_000) -> Iterator[twin.Node]:
    with small_disk(fleet.root / "disk", size, inodes) as disk:
        tablet = twin.Node(disk / "small")
        try:
            twin.cli("enrol", fleet.root / "fleet", "--role", "tablet", "--name", "small", "--data", tablet.data)
            (disk / "small.log").symlink_to(fleet.root / "small.log")
            yield tablet.start()
        finally:
            tablet.kill()


def fill(tablet: twin.Node) -> None:
    """Another program takes all the room that is left."""
    with open(tablet.data.parent / "download", "ab", buffering=0) as file, contextlib.suppress(OSError):
        while True:
            file.write(bytes(4096))

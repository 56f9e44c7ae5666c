"""A node on a small disk of its own. It needs the right to mount a tmpfs."""

import contextlib
from collections.abc import Iterator

import twin
from mounts import small_disk


@contextlib.contextmanager
def small_node(fleet: twin.Fleet, role: str, size: str, inodes: int = 10_000) -> Iterator[twin.Node]:
    """It is enrolled, and not yet started."""
    with small_disk(fleet.root / "disk", size, inodes) as disk:
        node = twin.Node(disk / "small")
        try:
            twin.cli("enrol", fleet.root / "fleet", "--role", role, "--name", "small", "--data", node.data)
            (disk / "small.log").symlink_to(fleet.root / "small.log")
            yield node
        finally:
            node.kill()


@contextlib.contextmanager
def small_tablet(fleet: twin.Fleet, size: str = "24m", inodes: int = 10_000) -> Iterator[twin.Node]:
    with small_node(fleet, "tablet", size, inodes) as tablet:
        yield tablet.start()


def fill(tablet: twin.Node) -> None:
    """Another program takes all the room that is left."""
    with open(tablet.data.parent / "download", "ab", buffering=0) as file, contextlib.suppress(OSError):
        while True:
            file.write(bytes(4096))

"""Shared by the cases in which a plant that was cut off is asked to revoke."""

from collections.abc import Callable
from functools import partial
from pathlib import Path

from _rot import exports, folders
from _shares import naming

import twin
from entries import ballast
from splits import Net
from twin import Fleet, Node


class FourPlants:
    """Three `signers`, a `survivor` and a tablet. Both shares have a first era."""

    def __init__(self, fleet: Fleet, survivor_has_archives: bool) -> None:
        self.fleet, self.net, self.shares = fleet, Net(fleet), folders(fleet, "west", "east")
        self.options, self.plants = ["--disk-budget", "32MiB", *naming(*self.shares)], list[Node]()
        for options in [self.options] * 3 + [self.options if survivor_has_archives else []]:
            self.plants.append(self.net.start(self.net.enrol(), *self.plants[:1], options=options))
        twin.until(lambda: all(len(it.status()["counted_plants"]) == 4 for it in self.plants), "all plants count")
        *self.signers, self.survivor = self.plants
        self.tablet = fleet.tablet()
        self.make_an_era("BEFORE")

    def make_an_era(self, part: str) -> None:
        self.tablet.record(ballast(part, 1 << 20))
        self.tablet.sync(self.signers[0])
        for share in self.shares:
            twin.until(partial(exports, self.tablet, share, part), "an era is made", 120)

    def take_shares_away(self) -> Callable[[], list[Path]]:
        """Gives what brings them back."""
        away = [share.rename(share.with_suffix(".away")) for share in self.shares]
        return lambda: [share.rename(share.with_suffix("")) for share in away]

    def revokes(self, node: Node) -> bool:
        words = ["revoke", self.fleet.root / "fleet", "--name", node.data.name, "--data", self.survivor.data]
        return twin.cli(*words, check=False).returncode == 0

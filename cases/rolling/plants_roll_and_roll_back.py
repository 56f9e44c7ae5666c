"""Five plants go from cb3e7c20 to the present build in turn, under load, with archives, files and photos.

Every order at a ready plant is accepted with two copies or more. An old tablet and an upgraded one sync both ways with old
and new plants at every step. Once the new build has made eras and dropped history, a plant and the upgraded tablet are rolled
back. They must reach the same history hash and the same readings. The plant is then upgraded again, and the fleet finalised.
"""

# needs: earlier releases
# run: rolling

import json
import urllib.parse
from collections.abc import Iterator

from _rolling import OLD, Load, finalise, restart, sync

# isort: split
import _upgrade
from _archives import dropped, fill, naming, start
from _upgrade import PARTS, Release, count, differences, readings, succeeds, troubles

import twin
from entries import has_photo, hold, photo
from nodes import status_of
from outcome import given, within
from twin import Fleet, Node


class Shifts:
    """Tablets each bring a count, a photo and a file to a plant, and must get back a hold that it has just taken."""

    def __init__(self, fleet: Fleet) -> None:
        self.root, self.pictures = fleet.root, []

    def work(self, tablet: Node, plant: Node) -> Iterator[str]:
        note, picture = photo("shared", 30_000)
        self.pictures.append(picture)
        number = len(self.pictures)
        tablet.record([count("shared"), note])
        sheet = self.root / "sheet.csv"
        sheet.write_text(f"part,characteristic,value\nshared,C{number},10.01\nshared,D{number},10.02\n")
        yield from succeeds("record", "--data", tablet.data, sheet)
        plant.order(hold("shared", f"H-{number}"))
        if "http" in (answer := sync(tablet, plant)):
            yield f"{tablet.data.name} gets {answer} from {plant.data.name}"
        elif f"H-{number}" not in [it["ref"] for it in tablet.reading("shared")["holds"]]:
            yield f"{tablet.data.name} lacks a hold of {plant.data.name}"

    def check(self, node: Node) -> Iterator[str]:
        reading, shifts = node.reading("shared"), len(self.pictures)
        if (reading["counters"], len(reading["measurements"])) != ({"cycles": str(shifts)}, 2 * shifts):
            yield f"{node.data.name} has {reading['counters']} and {len(reading['measurements'])} values of {shifts} shifts"
        if not within(30, lambda: all(has_photo(node, picture) for picture in self.pictures)):
            yield f"{node.data.name} lacks a photo"


def scenario(fleet: Fleet, _: Release) -> Iterator[str]:
    archives = [fleet.root / "a", fleet.root / "b"]
    for archive in archives:
        archive.mkdir()
    options = ("--disk-budget", "32MiB", *naming(archives))
    with OLD.running():
        plants = [fleet.enrol("plant") for _ in range(5)]
        start(plants, archives)
        tablets = old, upgraded = fleet.tablet(), fleet.tablet()
        filler, shifts = fleet.tablet(), Shifts(fleet)
        _upgrade.make_history(plants, old)
        for tablet in tablets:
            tablet.follow(*PARTS, "shared")
            tablet.sync(plants[0])
        twin.until(lambda: all(len(plant.status()["counted_plants"]) == 5 for plant in plants), "five plants count")
    era = lambda: min(plant.status()["archive"]["era"] for plant in plants)
    load = Load(plants)
    for tablet in (upgraded, filler):
        restart(tablet)
    for step, plant in enumerate(plants):
        with load.sparing(plant):
            restart(plant, *plants, options=options)
        for tablet in tablets:
            for peer in (plant, plants[(step + 1) % 5]):
                yield from shifts.work(tablet, peer)
        if "http" in (answer := sync(old, upgraded)):
            yield f"the old tablet gets {answer} from the upgraded one"
        if step == 2 and not fill(plant, filler, lambda: era() > 0):
            yield "a mixed fleet attests no era"
    mixed_era = era()
    if not fill(plants[0], filler, lambda: dropped(plants) > mixed_era):
        yield "the upgraded plants drop no era of their own"

    with load.sparing(plants[1]):
        restart(plants[1], *plants, is_old=True, options=options)
    restart(upgraded, is_old=True)
    for tablet in tablets:
        for peer in plants[:2]:
            yield from shifts.work(tablet, peer)
    load.end()
    yield from load.faults
    twin.converge(plants)
    parts = [*PARTS, "shared", *list(load.statuses)[::20]]
    expected = readings(plants[1], parts)
    for tablet in tablets:
        tablet.sync(plants[0])
        if tablet.reading_bytes("shared") != expected["reading of shared"] or tablet.status()["unsent"]:
            yield f"{tablet.data.name} is not level with the plant that was rolled back"
    for plant in plants:
        yield from differences(plant.data.name, expected, readings(plant, parts))
        yield from shifts.check(plant)
    if wrong := [part for part, status in load.statuses.items() if status_of(plants[1], part) != status]:
        yield f"the plant that was rolled back is wrong about {wrong[:5]}"
    for node in fleet.nodes:
        yield from troubles(node)
    with OLD.running():
        for archive in archives:
            yield from succeeds("archive", "verify", *naming([archive]), "--fleet", plants[0].status()["fleet"])

    ended = finalise(fleet, plants[0], "--despite-old-tablets")
    if not ended.startswith("exit 1") or f"before 0.3.0: {plants[1].data.name}." not in ended:
        yield f"beside an old plant, finalising gives {ended}"
    restart(plants[1], *plants, options=options)
    twin.converge(plants)
    load, cursor = Load(plants), changes(plants[0])[1]
    with load.sparing(plants[0]):
        ended = finalise(fleet, plants[0], "--despite-old-tablets")
    load.end()
    yield from load.faults
    given(load.statuses, "no order was made")
    if not ended.startswith("exit 0") or not within(10, lambda: all(it.status()["finalised"] for it in plants)):
        yield f"finalising gives {ended}"
    for plant in plants:
        yield from differences(plant.data.name, readings_of(expected), readings_of(readings(plant, parts, laws="5")))
        if (laws := plant.reading("good")["laws"]) != 6:
            yield f"{plant.data.name} reads by laws {laws} in a finalised fleet"
    if "good" in changes(plants[0], cursor)[0]:
        yield "finalising starts the feed of changes again"


def changes(plant: Node, cursor: str | None = None) -> tuple[set[str], str]:
    """The parts in the feed after a cursor, and the cursor at its end."""
    parts: set[str] = set()
    while True:
        page = json.loads(plant.call("GET", "changes?" + urllib.parse.urlencode({"after": cursor} if cursor else {})))
        parts, cursor = parts | {change["part"] for change in page["changes"]}, page["cursor"]
        if not page["more"]:
            return parts, cursor


def readings_of(read: dict[str, object]) -> dict[str, object]:
    """Of the parts that the second load leaves alone."""
    return {name: value for name, value in read.items() if "plant-" not in name}


_upgrade.check(scenario, "five plants roll forward, one rolls back, and the fleet is finalised", OLD)

"""Until a fleet is finalised, cb3e7c20 reads all that the present build writes: folders, backups, suffix files and exports.

The present build makes the whole history, in a fleet that the old program founded. Afterwards the old program must refuse a
finalised folder, and its backup, and leave them as they are.
"""

# needs: earlier releases
# run: rolling

import json
from collections.abc import Iterator

from _rolling import OLD, finalise, restart

# isort: split
import _upgrade
from _upgrade import PARTS, Release, count, differences, readings, restored, stop, succeeds, told, troubles

import twin
from entries import has_photo, hold, photo, release, revise
from nodes import mesh, serve, start_all
from outcome import given, within
from twin import Fleet, Node, measure

ALL_PARTS = [*PARTS, "recalled", "stolen", "twinlaw/recalls"]


def make_later_history(fleet: Fleet, plants: list[Node], tablet: Node) -> None:
    """What plants write by themselves: the steps of a recall, and of a revocation."""
    thief = fleet.tablet()
    plants[0].order(revise("recalled"), revise("stolen"))
    tablet.record([measure("recalled", "C1", "10.00") | {"gauge": "G-9"}])
    thief.record([measure("stolen", "C1", "10.00")])
    for it in (tablet, thief):
        it.sync(plants[0])
    plants[0].order(release("recalled"), release("stolen"))
    twin.cli(
        "recall", "--data", plants[0].data, "--gauge", "G-9", "--text", "dropped", "--by", "quality-1", "--key", "r-1"
    )
    named = ["--name", thief.data.name, "--last-seal", "none"]
    twin.cli("revoke", fleet.root / "fleet", *named, "--data", plants[0].data)
    has_void = lambda part: '"void' in json.dumps(plants[0].trail(part))
    given(within(30, lambda: has_void("recalled") and has_void("stolen")), "the plants void nothing")
    stop(thief)
    fleet.nodes.remove(thief)
    entries = None
    while entries != (entries := [plant.status()["entries"] for plant in plants]):
        within(2, lambda: False)
    twin.converge(plants)


def before_finalising(fleet: Fleet, plants: list[Node], tablet: Node) -> Iterator[str]:
    root = fleet.root
    pictures = [_upgrade.make_history(plants, tablet)]
    make_later_history(fleet, plants, tablet)
    before = readings(plants[0], ALL_PARTS)
    note, picture = photo("unsent", 50_000)
    tablet.record([note, count("unsent", 10)])
    for node in (plants[0], tablet):
        twin.cli("send", "--data", node.data, "--output", f"{node.data}.suffix")
    tablet.record([count("unsent", 100)])
    twin.cli("frontier", "--data", plants[0].data, "--output", root / "frontier")
    for part in PARTS:
        twin.cli("export", "--data", plants[0].data, part, "--photos", "--output", root / f"{part}.export")
    for node in fleet.nodes:
        twin.cli("backup", "--data", node.data, "--output", f"{node.data}.backup")
    plants[2].kill()
    stop(*plants[:2], tablet)

    with OLD.running():
        for part in PARTS:
            replayed = twin.cli("replay", root / f"{part}.export", "--json", check=False)
            if replayed.stdout.strip() != bytes(before[f"reading of {part}"]).strip():
                yield f"the export of {part} replays with {told(replayed)}"
        for node in list(fleet.nodes):
            yield from succeeds("verify", "--data", node.data)
            copy = restored(fleet, root / f"{node.data.name}.backup", f"{node.data.name}-2")
            yield from succeeds("verify", "--data", copy.data)
        site = fleet.lone_plant()
        yield from succeeds("receive", "--data", site.data, f"{plants[0].data}.suffix")
        yield from differences("a site with no link", before, readings(site, ALL_PARTS))
        yield from succeeds("receive", "--data", site.data, f"{tablet.data}.suffix")
        if site.reading("unsent")["counters"] != {"cycles": "10"} or not has_photo(site, picture):
            yield "the tablet's suffix file does not bring its patches and its photo"
        stop(site)
        start_all(plants, plants)
        tablet.start().sync(plants[0])
        twin.converge(plants)
        yield from succeeds("read", "--data", plants[1].data, "good", "--frontier", root / "frontier")
    for plant in plants:
        yield from differences(plant.data.name, before, readings(plant, ALL_PARTS))
        if plant.reading("unsent")["counters"] != {"cycles": "110"}:
            yield f"{plant.data.name} counts {plant.reading('unsent')['counters']}"
        if not within(10, lambda: all(has_photo(plant, it) for it in [*pictures, picture])):
            yield f"{plant.data.name} lacks a photo"
    for node in [*plants, tablet]:
        yield from troubles(node)


def after_finalising(fleet: Fleet, plants: list[Node], tablet: Node) -> Iterator[str]:
    for node in [*plants, tablet]:
        restart(node, *(plants if node in plants else []))
    tablet.sync(plants[0])
    before = plants[0].reading_bytes("good")
    given((ended := finalise(fleet, plants[0], "--despite-old-tablets")).startswith("exit 0"), ended)
    twin.converge(plants)
    at_frontier = twin.cli("read", "--data", plants[1].data, "good", "--frontier", fleet.root / "frontier", "--json")
    if at_frontier.stdout.strip() != before.strip():
        yield "a frontier from before the decree reads otherwise after it"
    plants[0].order(hold("good"))
    tablet.sync(plants[0])
    twin.cli("export", "--data", tablet.data, "good", "--output", fleet.root / "later.export")
    if not (fleet.root / "later.export").read_bytes().startswith(b"twinlaw export 6\n"):
        yield "a finalised tablet's export is not of version 6"
    contents = lambda node: {
        file.name: file.read_bytes() for file in node.data.glob("store/*") if file.name != "reserve"
    }
    for node in (plants[0], tablet):
        twin.cli("backup", "--data", node.data, "--output", f"{node.data}.later")
        node.kill()
        stored = contents(node)
        with OLD.running():
            words = serve(node)
            restoring = twin.cli("restore", f"{node.data}.later", "--data", f"{node.data}-3", check=False)
        if not words or "format" not in words or contents(node) != stored:
            yield f"the old program says {words!r} of the finalised {node.data.name}"
        if not restoring.returncode or "format" not in told(restoring):
            yield f"the old program restores the finalised {node.data.name} with {told(restoring)}"
        yield from succeeds("restore", f"{node.data}.later", "--data", f"{node.data}-4")


def scenario(fleet: Fleet, _: Release) -> Iterator[str]:
    plants, tablet = mesh(fleet, 3), fleet.tablet()
    yield from before_finalising(fleet, plants, tablet)
    yield from after_finalising(fleet, plants, tablet)


_upgrade.check(scenario, "the old program reads all until the fleet is finalised, and then refuses its folders", OLD)

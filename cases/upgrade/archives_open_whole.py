"""The archives of b026280d and cb3e7c20, and the folders of their nodes that have dropped history, open whole.

Two plants drop old parts, and a tablet lets go of them. After the upgrade, each archive verifies and exports by itself, the
nodes read the same, and the fleet makes further eras. A plant is then rebuilt from copies of the archives as that release left them.
"""

# needs: earlier releases

import shutil
from collections.abc import Iterator
from pathlib import Path

import _upgrade
from _archives import dropped, fill, naming, start
from _upgrade import FIFTH, FOURTH, PARTS, Release, differences, readings, stop, succeeds, troubles

import twin
from entries import has_photo
from nodes import status_of
from outcome import given, within

SMALL = ["--disk-budget", "4MiB"]


def scenario(fleet: twin.Fleet, earlier: Release) -> Iterator[str]:
    archives, laws = [fleet.root / "a", fleet.root / "b"], str(earlier.laws)
    for archive in archives:
        archive.mkdir()
    with earlier.running():
        plants, tablet = [fleet.enrol("plant"), fleet.enrol("plant")], fleet.enrol("tablet").start(options=SMALL)
        start(plants, archives)
        picture = _upgrade.make_history(plants, tablet)
        before, fleet_id = readings(plants[0], PARTS), plants[0].status()["fleet"]
        tablet.follow("another")
        is_old = lambda: dropped(plants) > 0 and status_of(tablet, "held") == "deferred"
        given(fill(plants[0], tablet, is_old), "the nodes have not dropped the old parts")
        twin.converge(plants)
        floor = max(dropped([plant]) for plant in plants)
        stop(*fleet.nodes)
    copies = [Path(shutil.copytree(archive, f"{archive}-copy")) for archive in archives]

    for copy in copies:
        named, export = [*naming([copy]), "--fleet", fleet_id], fleet.root / f"{copy.name}.export"
        yield from succeeds("archive", "verify", *named)
        yield from succeeds("archive", "export", *naming([copy]), "--data", tablet.data, "held", "--output", export)
        replayed = twin.cli("replay", export, "--laws", laws, "--json", check=False).stdout
        if replayed.strip() != bytes(before["reading of held"]).strip():
            yield f"the export from {copy.name} replays otherwise"
    for node in fleet.nodes:
        yield from succeeds("verify", "--data", node.data)

    start(plants, archives)
    if status_of(tablet.start(options=SMALL), "held") != "deferred":
        yield "the tablet has forgotten that it let go of a part"
    tablet.follow(*PARTS)
    tablet.sync(plants[0])
    for node in fleet.nodes:
        yield from differences(node.data.name, before, readings(node, PARTS, laws=laws))
        yield from troubles(node)
    if not fill(plants[0], tablet, lambda: dropped(plants) > floor + 4):
        yield f"the plants drop no more: {plants[0].status()['archive']}"
    stop(*fleet.nodes)

    shutil.rmtree(plants[0].data / "store")
    start(plants[:1], copies, "--start-alone")
    yield from differences("the rebuilt plant", before, readings(plants[0], PARTS, laws=laws))
    if not within(30, lambda: has_photo(plants[0], picture)):
        yield "the rebuilt plant lacks a photo"


_upgrade.check(scenario, "the archives and folders open whole, and the fleet goes on", FOURTH, FIFTH)

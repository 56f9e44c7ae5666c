"""Backups, suffix files, exports and tokens of an earlier release work with the present one.

A whole fleet is restored from backups that the earlier release made, of running nodes and of stopped ones. A new plant takes
that release's suffix file, and both verifiers replay its exports. The present build also backs up a folder that it never ran.
"""

# needs: earlier releases

import os
import subprocess
from collections.abc import Iterator

import _upgrade
from _upgrade import PARTS, Release, count, differences, readings, restored, stop, succeeds, troubles

import twin
from entries import has_photo, photo
from nodes import mesh, start_all
from outcome import within


def scenario(fleet: twin.Fleet, earlier: Release) -> Iterator[str]:
    root, laws = fleet.root, str(earlier.laws)
    with earlier.running():
        plants, tablet = mesh(fleet, 4), fleet.tablet()
        pictures = [_upgrade.make_history(plants, tablet)]
        twin.cli("token", "add", "--data", plants[0].data, "erp")
        before = readings(plants[0], PARTS)
        note, picture = photo("good", 50_000)
        tablet.record([note, count("tagged", 10)])
        twin.cli("send", "--data", plants[0].data, "--output", root / "plant.suffix")
        twin.cli("send", "--data", tablet.data, "--output", root / "tablet.suffix")
        tablet.record([count("tagged", 100)])
        for part in PARTS:
            twin.cli("export", "--data", plants[0].data, part, "--output", root / f"{part}.export")
        replayed = {part: twin.cli("replay", root / f"{part}.export", "--json").stdout for part in PARTS}
        stop(plants[2], plants[3])
        for node in [*plants[:3], tablet]:
            twin.cli("backup", "--data", node.data, "--output", f"{node.data}.backup")
        stop(plants[0], plants[1], tablet)
    yield from succeeds("backup", "--data", plants[3].data, "--output", f"{plants[3].data}.backup")

    for part in PARTS:
        if twin.cli("replay", root / f"{part}.export", "--json", check=False).stdout != replayed[part]:
            yield f"the export of {part} replays otherwise"
        if verifier := os.environ.get("TWINLAW_VERIFIER"):
            done = subprocess.run([verifier, root / f"{part}.export"], capture_output=True, check=False)
            if done.stdout.strip() != replayed[part].strip():
                yield f"the Python verifier replays {part} otherwise: {_upgrade.told(done)}"

    *plants, tablet = [
        restored(fleet, root / f"{it.data.name}.backup", f"{it.data.name}-2") for it in [*plants, tablet]
    ]
    start_all(plants, plants)
    for plant in plants:
        yield from differences(plant.data.name, before, readings(plant, PARTS, laws=laws))
    yield from succeeds("token", "resume", "--data", plants[0].data, "erp")
    yield from succeeds("receive", "--data", plants[1].data, root / "tablet.suffix")
    tablet.start().sync(plants[0])
    twin.converge(plants)
    for plant in plants:
        yield from troubles(plant)
        if (total := plant.reading("tagged")["counters"]) != {"cycles": "113"}:
            yield f"{plant.data.name} counts {total}"
        if not within(10, lambda: all(has_photo(plant, it) for it in [*pictures, picture])):
            yield f"{plant.data.name} lacks a photo"

    site = fleet.lone_plant()
    yield from succeeds("receive", "--data", site.data, root / "plant.suffix")
    yield from differences("a site with no link", before, readings(site, PARTS, laws=laws))
    if not has_photo(site, pictures[0]):
        yield "the suffix file brings no photo"


_upgrade.check(scenario, "each release's backups, suffix files and exports work", *_upgrade.EVERY)

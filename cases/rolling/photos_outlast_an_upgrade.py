"""A fleet of cb3e7c20 with archives has photos in its eras, in its logs and still at a tablet. It is upgraded and finalised. While one
plant is away, it takes new photos and old ones again, and drops all that history. Another plant then loses its disk.

Right: each plant gives each photo, each archive verifies by itself, and an export from either has every photo.
"""

# needs: earlier releases
# run: rolling

import contextlib

from _rolling import OLD, finalise, restart

# isort: split
from _archives import naming, start

import twin
from entries import ballast, has_photo, photo
from nodes import wipe
from outcome import finish, given
from twin import Json, Node

PHOTO_BYTES = 300_000
taken: list[tuple[Json, bytes]] = []


def photograph(tablet: Node, count: int) -> None:
    new = [photo("P", PHOTO_BYTES) for _ in range(count)]
    tablet.record(note for note, _ in new)
    taken.extend(new)


def drop_all(plants: list[Node], tablet: Node) -> None:
    ends = {plant: plant.status()["archive"]["era"] + 2 for plant in plants}

    def has_dropped() -> bool:
        tablet.record(ballast("Q", 500_000))
        tablet.sync(plants[0])
        return all((plant.status()["archive"]["floor_era"] or 0) > end for plant, end in ends.items())

    twin.until(has_dropped, "the plants drop their history", 180)


with contextlib.ExitStack() as stack:
    with OLD.running():
        fleet = stack.enter_context(twin.fleet())
        archives = [fleet.root / name for name in ("east", "west")]
        for archive in archives:
            archive.mkdir()
        plants = first, second, wiped, away = [fleet.enrol("plant") for _ in range(4)]
        start(plants, archives)
        camera, late = fleet.tablet(), fleet.tablet()
    options = ("--disk-budget", "32MiB", *naming(archives))
    photograph(camera, 5)
    camera.sync(first)
    drop_all(plants, camera)
    photograph(camera, 5)
    camera.sync(away)
    photograph(late, 3)
    for plant in plants:
        restart(plant, *plants, options=options)
    restart(camera)
    twin.converge(plants)

    given("exit 0" in (ended := finalise(fleet, first, "--despite-old-tablets")), f"finalising gives {ended}")
    twin.until(lambda: all(plant.status()["finalised"] for plant in plants), "each plant is finalised")
    away.kill()
    late.sync(second)
    camera.record(note for note, _ in taken[::2])
    photograph(camera, 5)
    camera.sync(wiped)
    drop_all(plants[:3], camera)
    wipe(wiped)
    for plant in (away, wiped):
        plant.start(first, second, options=options)
    drop_all(plants, camera)

    faults = [
        f"{it.data.name} lacks photo {n}"
        for it in plants
        for n, (_, data) in enumerate(taken)
        if not has_photo(it, data)
    ]
    fleet_id = first.status()["fleet"]
    for plant in plants:
        plant.kill()
    for archive in archives:
        verified = twin.cli("archive", "verify", *naming([archive]), "--fleet", fleet_id, check=False)
        faults += [f"{archive.name}: {verified.stdout.decode()}"] if verified.returncode else []
        export = fleet.root / f"{archive.name}.export"
        twin.cli("archive", "export", *naming([archive]), "--data", first.data, "P", "--photos", "--output", export)
        exported = export.read_bytes()
        faults += [f"{export.name} lacks photo {n}" for n, (_, data) in enumerate(taken) if data not in exported]
    finish(faults, f"each plant and each archive gives all {len(taken)} photos")

"""One lost sector must not keep a plant down whose disk is sized as the manual says. It needs the right to mount a tmpfs.

A plant holds 40 MB of photos on a disk of 64 MiB: more than the "quarter for working space" that spec/disks.md asks for.
One sector of an early photo is lost. A read meets it, and the status says that the next start deals with it. The operator
restarts the plant. Three sound plants are in reach.

Right: the photo comes back, with or without that restart. Wrong: the plant, which was serving, exits at every start.

CONTROL=1 loses no sector.
"""

import time

from _disk import CONTROL, lose_sector, records, stop

import twin
from entries import has_photo, photo
from mounts import small_disk
from nodes import serve, start_all
from outcome import given, verdict, within

with twin.fleet() as fleet, small_disk(fleet.root / "disk", "64m") as disk:
    hurt = twin.Node(disk / "plant")
    try:
        twin.cli("enrol", fleet.root / "fleet", "--role", "plant", "--name", "small", "--data", hurt.data)
        (disk / "plant.log").symlink_to(fleet.root / "plant.log")
        others = [fleet.enrol("plant") for _ in range(3)]
        start_all([hurt, *others], [hurt, *others])
        tablet, pictures = fleet.tablet(), []
        for number in range(40):
            note, picture = photo(f"P{number}", 1_000_000)
            pictures.append(picture)
            tablet.record([note])
            tablet.sync(others[0])
        has_all = lambda: all(has_photo(hurt, picture) for picture in pictures)
        given(within(60, has_all), "the photos did not arrive")
        stop(hurt)
        file, at, size, _ = [record for record in records(hurt) if record[2] > 900_000][2]
        if not CONTROL:
            lose_sector(file, at + size // 2)
        words = serve(hurt, *others)
        if not words and not within(5, has_all):
            status = hurt.status()
            print(f"{status['log_bytes']} bytes of log, {status['disk_free_bytes']} free;", status["damage"])
            time.sleep(2)
            stop(hurt)
            words = serve(hurt, *others)
        if words:
            words = serve(hurt, *others) and serve(hurt, *others)
        if words:
            verdict(False, f"the plant exits at each of three starts: {words!r}")
        verdict(within(60, has_all), f"the plant serves; it has every photo: {has_all()}")
    finally:
        hurt.kill()

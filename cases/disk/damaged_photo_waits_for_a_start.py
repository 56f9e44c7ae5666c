"""A running plant fetches a photo again that damage has taken, as it does a pack.

Two plants hold a photo. While both run, one loses 200 kB of it, which is more than parity restores. A read finds the damage.

Right: within 20 s that plant serves the photo again. With CONTROL=1 it loses one sector, which parity restores.
"""

from _disk import CONTROL, SECTOR, records, stop

import twin
from entries import has_photo, photo, photo_id
from nodes import mesh
from outcome import given, reply, verdict, within

with twin.fleet() as fleet:
    plants = hurt, sound = mesh(fleet, 2)
    tablet = fleet.tablet()
    note, picture = photo("P", 9_000_000)
    tablet.record([note])
    tablet.sync(sound)
    given(within(30, lambda: all(has_photo(plant, picture) for plant in plants)), "the photo has not spread")
    given(within(30, (hurt.data / "store/index.checkpoint").exists), "there is no checkpoint")
    stop(hurt)  # So that the photo is not in its memory.
    hurt.start(sound)
    file, at, size, _ = max(records(hurt), key=lambda record: record[2])
    with open(file, "r+b") as disk:
        disk.seek((at + size // 2) // SECTOR * SECTOR)
        disk.write(bytes(SECTOR if CONTROL else 200_000))
    took = within(20, lambda: has_photo(hurt, picture), every=1)
    answer = reply(lambda: hurt.call("GET", f"photo?id={photo_id(picture)}"))
    verdict(took, f"a read of the photo, which the other plant has, gets {answer}")

"""One lost sector in one photo must not cost a tablet its other, undamaged photos.

An offline tablet records three notes with a photo each, and writes a suffix file that nobody takes in, which seals them.
It is stopped, and one sector inside the first photo reads as zeros. It starts again, and syncs with a plant.

Right: the two undamaged photos reach the plant. The damaged one may be lost.
With CONTROL=1 no sector is lost.
"""

# expect: fail

import _starts
from _starts import CONTROL, locate, stop, zero_sector

from entries import has_photo, photo
from outcome import attempt, given, reply, verdict, within

SIZE = 1_100_000

with _starts.fleet() as fleet:
    plant, tablet = fleet.plants(1)[0], fleet.tablet()
    tablet.follow("P0", "P1", "P2")
    tablet.sync(plant)
    notes, photos = zip(*(photo(f"P{n}", SIZE) for n in range(3)), strict=False)
    tablet.record(notes)
    tablet.call("POST", "send", b"{}")
    stop(tablet)
    places = (locate(tablet, "log.v1.*", photos[0][at : at + 64]) for at in range(SIZE // 2, SIZE // 2 + 1000, 100))
    place = next(filter(None, places), None)
    given(place, "the photo is not in the log")
    if not CONTROL:
        zero_sector(*place)
    found = attempt(tablet.start().status)
    for _ in range(3):
        synced = reply(lambda: tablet.sync(plant))
        if within(3, lambda: all(has_photo(plant, it) for it in photos[1:])):
            verdict(True, "the undamaged photos reached the plant")
    print("at the start:", {name: found.get(name) for name in ("entries", "damage", "recovery")})
    verdict(
        False,
        f"of 2 undamaged photos the tablet has {sum(has_photo(tablet, it) for it in photos[1:])} and the plant"
        f" {sum(has_photo(plant, it) for it in photos[1:])}. The plant shows {sum(len(plant.trail(f'P{n}')) for n in range(3))}"
        f" of 3 notes, sync says {synced}, and unsent is {attempt(tablet.status).get('unsent')}",
    )

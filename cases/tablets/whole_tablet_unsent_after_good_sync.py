"""`unsent` counts what no plant has yet.

A tablet that follows everything defers another's shift, which has a photo and rests on a recent order. The writer delivers it. The tablet then syncs with
the plant, with success, and the plant has the shift and the photo. This is done five times.

Right: each sync succeeds, and `unsent` is 0 within 3 s. Wrong: it stays above 0, or the sync fails for a cause that the plant has.
CONTROL=1: the tablet has met the plant after the order, so it defers nothing.
"""

import os

import twin
from entries import has_photo, hold, photo
from outcome import given, reply, verdict, within

with twin.fleet() as fleet:
    (plant,), writer, whole, left = fleet.plants(1), fleet.tablet(), fleet.tablet(), []
    whole.call("PUT", "worklist", b'{"all": true}')
    writer.follow("A")
    failed = []
    for n in range(5):
        plant.order(hold("A", f"H-{n}"))
        writer.sync(plant)
        if os.environ.get("CONTROL") == "1":
            whole.sync(plant)
        note, data = photo("A", 2000)
        writer.record([note])
        reply(lambda: whole.sync(writer))
        writer.sync(plant)
        synced = reply(lambda: whole.sync(plant))
        if synced != "200":
            failed.append(synced)
            whole.sync(plant)
        given(within(3, lambda: has_photo(plant, data)), "the plant should have the photo")
        print("at once:", whole.status()["unsent"])
        within(3, lambda: whole.status()["unsent"] == 0)
        left.append(whole.status()["unsent"])
    whole.sync(plant)
    verdict(
        not any(left) and not failed,
        f"failed syncs with the plant: {len(failed)} {failed[:1]}; unsent 3 s after each good sync: {left}; after one more: {whole.status()['unsent']}",
    )

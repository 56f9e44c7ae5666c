"""One lost sector in a photo must not cost a tablet the undamaged measurements that lie beside it in its log.

An offline tablet records 4,000 measurements, one of which fails, and a photo of 400 kB. It pauses, so that they go into its log. Later it
records one more measurement, and writes a suffix file that nobody takes in. It is stopped, and one sector in the middle of the
photo's bytes is lost. It starts again, and syncs with a plant.

Right: all the measurements reach the plant, under their old ids or under new ones. The photo may be lost.
Wrong: the tablet throws them away.

CONTROL=1 loses no sector.
"""

# expect: fail

from _disk import CONTROL, lose_sector, records, stop

import twin
from entries import photo
from outcome import given, reply, verdict, within

with twin.fleet() as fleet:
    plant, tablet = fleet.plants(1)[0], fleet.tablet()
    tablet.record([twin.measure("EARLIER", "C1", "10.00")])
    tablet.sync(plant)
    failing = twin.measure("P", "C1", "11.00") | {"verdict": "fail"}
    tablet.record([*twin.shift("A", 20, 4000), failing, photo("Q", 400_000)[0]])
    large = lambda: [record for record in records(tablet) if record[2] > 300_000]
    within(15, large)
    tablet.record([twin.measure("LATER", "C1", "10.00")])
    tablet.call("POST", "send", b"{}")
    saved = tablet.status()["entries"]
    stop(tablet)
    given(large(), "the photo is not in the log")
    file, at, size, _ = large()[0]
    if not CONTROL:
        lose_sector(file, at + size // 2)
    found = tablet.start().status()
    for _ in range(8):
        synced = reply(lambda: tablet.sync(plant))
        if within(2, lambda: plant.trail("P") and plant.trail("LATER") and plant.status()["entries"] >= saved - 1):
            verdict(True, "the measurements reached the plant")
    print("at the start:", {key: found[key] for key in ("entries", "unsent", "damage", "recovery")}, "| sync:", synced)
    verdict(
        False,
        f"of {saved} acknowledged patches, the tablet has {tablet.status()['entries']} and the plant {plant.status()['entries']}",
    )

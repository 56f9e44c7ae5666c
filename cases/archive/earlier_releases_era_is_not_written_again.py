"""b026280d wrote four eras, and dropped none. After the upgrade one archive is lost, and the other has a flipped bit in era 2's directory.

The plant wrote that era and has its log, so it must write it again and go on. With CONTROL=1 this release wrote the eras.
"""

# needs: earlier releases

from _rot import archive, flip, folders, make_an_era, manifests
from _shares import CONTROL, archiving

import twin
from entries import photo, release, revise
from outcome import verdict, within
from releases import earlier_release

with twin.fleet() as fleet:
    (old, lost, new), objects = folders(fleet, "old", "lost", "new"), []
    with earlier_release("TWINLAW" if CONTROL else "TWINLAW_FOURTH"):
        plant, tablet = fleet.enrol("plant").start(options=archiving(old, lost)), fleet.tablet()
        plant.order(revise("P"), release("P"))
        for number in range(4):
            make_an_era(plant, tablet, [old, lost], f"F-{number}")
            objects.append(set(old.glob("objects/*/[!.]*")))
    fleet_id = plant.status()["fleet"]
    plant.kill()
    tablet.kill()
    second = objects[1] - objects[0] - set(manifests(old, fleet_id))
    flip(sorted(second, key=lambda file: file.stat().st_size)[-2])
    archive("mend", fleet_id, [old, new], "--accept-loss")
    archive("accept", fleet_id, [new])
    plant.start(options=archiving(old, new))
    tablet.start()
    for number in range(50):
        tablet.record([photo(f"X-{number}", 900_000)[0]])
        tablet.sync(plant)
    drops = within(45, lambda: plant.status()["archive"]["store_bytes"] < 32 << 20)
    state = plant.status()["archive"]
    verdict(drops, f"at era {state['era']} the store has {state['store_bytes'] >> 20} MiB of 32: {state['stalled']}")

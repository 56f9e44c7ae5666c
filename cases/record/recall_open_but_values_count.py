"""While a recall is open no value of its gauge counts, and a plant that holds it releases nothing on one.

Gauge G-3 is recalled, and the plant is backed up. The recall is ended, and a tablet fetches part P. The plant is
restored from the backup, so the recall is open again. The tablet measures P with G-3, and syncs. Then P's release is
ordered.

Right: the plant lists the recall as ended; or the value does not count and the release is rejected or withheld. With
CONTROL=1 the tablet does not fetch P between the end and the restore.
"""

# expect: fail

import os

from _recalls import deliver, listed, recall, restore, value

import twin
from entries import release
from outcome import attempt, said, verdict, withheld

with twin.fleet() as fleet:
    plant, tablet = fleet.plants(1)[0], fleet.tablet()
    plant.order(twin.plan("P"))
    tablet.follow("P")
    tablet.sync(plant)
    tablet.record([value("P")])
    tablet.sync(plant)
    recall(plant, "R-1")
    twin.cli("backup", "--data", plant.data, "--output", fleet.root / "backup")
    recall(plant, "R-1-end", "--end")
    if not os.environ.get("CONTROL"):
        tablet.sync(plant)

    restore(plant, fleet.root / "backup")
    tablet.record([value("P")])
    deliver(tablet, plant, "P")

    answer = attempt(lambda: plant.order(release("P")))
    recalls, reading = listed(plant), plant.reading("P")
    is_open = any(recall["ended"] is None for recall in recalls)
    counting = reading["measurements"].get("C1", {}).get("count", 0)
    verdict(
        not is_open or (not counting and withheld(answer)),
        f"the plant lists {[(it['gauge'], 'ended' if it['ended'] else 'open', it['applied']) for it in recalls]}; "
        f"{counting} values of G-3 count, the release is {said(answer)}, and P reads {reading['status']}",
    )

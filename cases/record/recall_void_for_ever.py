"""After a recall ends, later values of its gauge count.

The plant is backed up. Gauge G-3 is recalled, and a tablet fetches part P with its void. The plant is restored from the
backup, and so has no recall. The tablet syncs. The operator recalls G-3 again under a new key, and ends that recall
once the gauge is calibrated. P is then measured again with G-3.

Right: once the plant lists no open recall of G-3, the new value counts, and P can be released. With CONTROL=1 the
tablet does not fetch P between the first recall and the restore.
"""

# expect: fail

import os
import time

from _recalls import deliver, listed, recall, restore, value

import twin
from entries import release
from outcome import attempt, given, said, verdict

with twin.fleet() as fleet:
    plant, tablet = fleet.plants(1)[0], fleet.tablet()
    plant.order(twin.plan("P"))
    tablet.follow("P")
    tablet.sync(plant)
    tablet.record([value("P")])
    tablet.sync(plant)
    twin.cli("backup", "--data", plant.data, "--output", fleet.root / "backup")
    recall(plant, "R-1")
    if not os.environ.get("CONTROL"):
        tablet.sync(plant)

    restore(plant, fleet.root / "backup")
    deliver(tablet, plant, "P")
    recall(plant, "R-2")
    recall(plant, "R-2-end", "--end")
    given(all(it["ended"] for it in listed(plant)), "a recall is still open after --end")

    time.sleep(0.1)
    tablet.sync(plant)
    tablet.record([value("P")])
    deliver(tablet, plant, "P")
    answer, reading = attempt(lambda: plant.order(release("P"))), plant.reading("P")
    counting = reading["measurements"].get("C1", {}).get("count", 0)
    gauges = [(it["gauge"], "recalled" if it["recalled"] else "not recalled") for it in reading["voided_gauges"]]
    verdict(
        counting and said(answer) == "accepted",
        f"every recall has ended; P says {gauges}, {counting} values count, "
        f"and the release is {said(answer)} ({answer.get('reason')})",
    )

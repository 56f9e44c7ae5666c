"""A dated sheet is loaded with `mode: again` and a key. After a wipe and before a sync, the inspector loads it plainly, and the
client repeats its call.

Right: the value counts once.
"""

from _reloads import call

import twin
from nodes import wipe
from outcome import verdict

TEXT = "part,characteristic,value,at\nP,C1,10.01,2026-01-05T10:15:00Z\n"

with twin.fleet() as fleet:
    plant, tablet = fleet.lone_plant(), fleet.tablet()
    call(tablet, plant, TEXT, "again", "key")
    tablet.sync(plant)
    wipe(tablet)
    call(tablet.start(), plant, TEXT, "plain")
    call(tablet, plant, TEXT, "again", "key")
    tablet.sync(plant)
    count = plant.reading("P")["measurements"]["C1"]["count"]
    verdict(count == 1, f"the one value counts {count} times")

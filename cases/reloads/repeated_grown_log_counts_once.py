"""A log with no times is loaded, grows, and is loaded again under a key. The tablet is wiped, and the client repeats that call
before the next sync.

Right: each row counts once.
"""

from _reloads import call

import twin
from nodes import wipe
from outcome import verdict

LOG = "part,characteristic,value\nP,C1,10.01\n"

with twin.fleet() as fleet:
    plant, tablet = fleet.lone_plant(), fleet.tablet()

    def load(text: str, key: str) -> None:
        call(tablet, plant, text, "only-new", key)
        tablet.sync(plant)

    load(LOG, "first")
    load(LOG + "P,C2,10.02\n", "second")
    wipe(tablet)
    tablet.start()
    load(LOG + "P,C2,10.02\n", "second")
    counts = [each["count"] for each in plant.reading("P")["measurements"].values()]
    verdict(counts == [1, 1], f"the two rows count {counts} times")

"""A wiped tablet loads its sheet again, replaces it, and undoes that with another replacement, all before a sync.

Right: the last sheet's value counts once. With CONTROL=1 there is no wipe.
"""

from _reloads import load, sync_and_wipe

import twin
from outcome import verdict

with twin.fleet() as fleet:
    plant, tablet = fleet.lone_plant(), fleet.tablet()
    load(tablet, plant, "plain", "P,C1,10.01")
    sync_and_wipe(tablet, plant)
    load(tablet, plant, "plain", "P,C1,10.01")
    load(tablet, plant, "replace", "P,C1,10.02")
    load(tablet, plant, "replace", "P,C1,10.01")
    tablet.sync(plant)
    values = [(it["count"], it["max"]) for it in plant.reading("P")["measurements"].values()]
    verdict(values == [(1, "10.01")], f"the values that count are {values}")

"""A client loads each version of a sheet with `replace` and a key. After two versions the tablet is wiped. It loads the second
again, and the first call is then repeated.

Right: the second version's value counts. With CONTROL=1 there is no wipe.
"""

from _reloads import load, reload, sync_and_wipe

import twin
from outcome import verdict

with twin.fleet() as fleet:
    plant, tablet = fleet.lone_plant(), fleet.tablet()
    load(tablet, plant, "replace", "P,C1,10.01", key="first")
    load(tablet, plant, "replace", "P,C1,10.02", key="second")
    sync_and_wipe(tablet, plant)
    reload(tablet, plant, "P,C1,10.02")
    load(tablet, plant, "replace", "P,C1,10.01", key="first")
    tablet.sync(plant)
    values = [it["max"] for it in plant.reading("P")["measurements"].values()]
    verdict(values == ["10.02"], f"the values that count are {values}")

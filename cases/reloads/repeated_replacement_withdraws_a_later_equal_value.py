"""A value is replaced under a key, and a later version of the sheet brings it back. The tablet is wiped, and loads that version
again. The keyed call is then repeated.

Right: the last version's values count. With CONTROL=1 there is no wipe.
"""

from _reloads import load, reload, sync_and_wipe

import twin
from outcome import verdict

with twin.fleet() as fleet:
    plant, tablet = fleet.lone_plant(), fleet.tablet()
    load(tablet, plant, "plain", "P,C2,10.02")
    load(tablet, plant, "replace", "P,C2,10.03", key="key")
    load(tablet, plant, "replace", "P,C1,10.01", "P,C2,10.02")
    sync_and_wipe(tablet, plant)
    reload(tablet, plant, "P,C1,10.01", "P,C2,10.02")
    load(tablet, plant, "replace", "P,C2,10.03", key="key")
    tablet.sync(plant)
    values = [it["max"] for it in plant.reading("P")["measurements"].values()]
    verdict(values == ["10.01", "10.02"], f"the values that count are {values}")

"""A sheet with a typing error is loaded, and is replaced under a key. The tablet is wiped, and both steps are done again.

Right: the replaced value does not count. With CONTROL=1 the replacement has no key.
"""

from _reloads import CONTROL, load, reload

import twin
from nodes import wipe
from outcome import verdict

with twin.fleet() as fleet:
    plant, tablet = fleet.lone_plant(), fleet.enrol("tablet")
    for _ in range(2):
        reload(tablet.start(), plant, "P,C1,10.30")
        load(tablet, plant, "replace", "P,C1,10.03", key=None if CONTROL else "key")
        tablet.sync(plant)
        wipe(tablet)
    greatest = plant.reading("P")["measurements"]["C1"]["max"]
    verdict(greatest == "10.03", f"10.30 was replaced each time, and the greatest value that counts is {greatest}")

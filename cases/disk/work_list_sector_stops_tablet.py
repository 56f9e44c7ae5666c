"""If `work-list` is lost, the tablet "follows nothing until it is given its list again".

A tablet follows two parts, and acknowledges a measurement. It is stopped, and the one sector of its file `work-list` is lost.
Both copies in that file are in that sector.

Right: it starts, with its list or with none, and delivers the measurement. Wrong: it exits at every start.

CONTROL=1 loses no sector.
"""

# expect: fail

from _disk import CONTROL, lose_sector, serve, stop

import twin
from outcome import reply, verdict

with twin.fleet() as fleet:
    plant, tablet = fleet.plants(1)[0], fleet.tablet()
    tablet.follow("A", "B")
    tablet.record([twin.measure("A", "C1", "11.00")])
    stop(tablet)
    if not CONTROL:
        lose_sector(tablet.data / "store/work-list", 0)
    if words := serve(tablet) and serve(tablet):
        verdict(False, f"the tablet exits at each start, with its measurement unsent: {words!r}")
    synced = reply(lambda: tablet.sync(plant))
    verdict(plant.trail("A"), f"sync: {synced}; the plant has {len(plant.trail('A'))} of 1 measurements")

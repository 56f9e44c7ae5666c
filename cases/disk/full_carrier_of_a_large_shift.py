"""`unsent` counts what no plant has, and a sync that leaves a carried shift behind fails.

A tablet carries another's crack with photos of 270 MB. Its disk fills, it is restarted, and it syncs with a plant. It has no room for
a copy of that shift, on its disk or in memory. It needs the right to mount a small tmpfs.

Right: the plant has the crack, or the sync fails and `unsent` counts it. Wrong: the sync gets 200 and `unsent` is 0, so an operator
may wipe the only copy that is left. With CONTROL=1 the disk does not fill.
"""

# run: last

from _disk import CONTROL, stop
from _small import fill, small_tablet

import twin
from entries import photo
from outcome import reply, verdict, within

with twin.fleet() as fleet, small_tablet(fleet, "1200m") as tablet:
    plant, other = fleet.plants(1)[0], fleet.tablet()
    other.record([twin.measure("P", "C1", "11")])
    for _ in range(27):
        other.record([photo("P", 10_000_000)[0]])
    other.sync(tablet)
    other.kill()
    stop(tablet)
    if not CONTROL:
        fill(tablet)
    tablet.start()
    synced = [reply(lambda: tablet.sync(plant)) for _ in range(2)][-1]
    if within(3, lambda: twin.kinds(plant, "P", "measure")):
        verdict(True, "the crack reached the plant")
    unsent = tablet.status()["unsent"]
    verdict(synced != "200" and unsent, f"the plant lacks the crack; the sync gave {synced}, and `unsent` is {unsent}")

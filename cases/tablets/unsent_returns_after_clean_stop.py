"""`unsent` counts the patches and photos that no plant has.

A tablet records 100 patches and syncs, and `unsent` is 0. It is stopped with SIGTERM at once, as at the end of a shift, and started offline.

Right: `unsent` is 0. Wrong: it is 100 until the tablet next meets a plant. With CONTROL=1 the stop comes 12 s later.
"""

import os
import time

import outcome
import twin

with twin.fleet() as fleet:
    plant, tablet = fleet.plants(1)[0], fleet.tablet()
    tablet.record([twin.measure("P", "C1", "10.00")] * 100)
    tablet.sync(plant)
    outcome.given(tablet.status()["unsent"] == 0, "unsent is not 0 after the sync")
    time.sleep(12 if os.environ.get("CONTROL") else 0)
    tablet.process.terminate()
    tablet.process.wait()
    tablet.start()
    outcome.verdict(outcome.within(3, lambda: tablet.status()["unsent"] == 0), f"unsent is {tablet.status()['unsent']}")

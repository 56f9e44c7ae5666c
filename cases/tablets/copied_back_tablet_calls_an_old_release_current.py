"""A stopped tablet's folder is copied. The tablet later shows a hold, and the copy is put back.

Right: the part is stale, as after `twinlaw restore`. With CONTROL=1 the folder stays, and the part is held and current.
"""

import json
import os
import shutil

import twin
from entries import hold, release, revise
from outcome import verdict

CONTROL = os.environ.get("CONTROL") == "1"

with twin.fleet() as fleet:
    plant, tablet = fleet.plants(1)[0], fleet.tablet()
    plant.order(revise("P"), release("P"))
    tablet.follow("P")
    for _ in range(3):
        tablet.sync(plant)
    tablet.kill()
    shutil.copytree(tablet.data, fleet.root / "copy")
    plant.order(hold("P"))
    tablet.start().sync(plant)
    if not CONTROL:
        twin.restore(tablet, fleet.root / "copy")
        tablet.start()
    (part,) = json.loads(tablet.call("GET", "work"))["parts"]
    verdict(part["stale"] != CONTROL, f"the held part reads {part['status']}, and stale is {part['stale']}")

"""A keyed call that is repeated after a first restore makes an escape of a sound part, if the folder was moved twice since its backup.

Promises K2 and C28, rank 2, since it errs on the safe side. Each move to another disk raises the folder's generation, so it catches up with
its backup's. P is then reworked, measured again by a keyed call, and released. The backup is restored, and the client repeats the call
offline. It needs a file system that keeps times of birth.

Right: P stays released. Wrong: it is an escape. With CONTROL=1 the folder is not moved.
"""

# expect: fail

import shutil

from _repeats import CONTROL, agreed, backup, call, restore

import twin
from entries import release
from outcome import given, verdict

with twin.fleet() as fleet:
    plant, tablet = fleet.lone_plant(), fleet.tablet()
    plant.order(twin.plan("P"))
    tablet.follow("P")
    tablet.sync(plant)
    [finding] = tablet.record([twin.measure("P", "C1", "11")])
    tablet.sync(plant)
    copy = backup(tablet)
    for disk in [] if CONTROL else ["second", "third"]:
        tablet.kill()
        tablet.data = shutil.copytree(tablet.data, fleet.root / disk)
        tablet.start()
    plant.order({"kind": "dispose", "part": "P", "finding": finding, "verdict": "rework"})
    tablet.sync(plant)
    good = twin.measure("P", "C1", "10.00")
    call(tablet, "again", good)
    tablet.sync(plant)
    given(plant.order(release("P"))["verdict"] == "accepted", "it was not released")

    restore(tablet, copy)
    given("ids" in call(tablet, "again", good), "the repeat failed")
    tablet.sync(plant)
    status = agreed(plant, "P")["status"]
    verdict(status == "released", f"after the repeat, P reads {status}")

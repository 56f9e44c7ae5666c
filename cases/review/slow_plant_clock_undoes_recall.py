"""After a recall ends, later values count and earlier ones stay void.

A value of gauge G-3 is at every plant. The gauge is recalled, the value is voided, and the part's release is rejected. The recall is
then ended at a plant whose clock is an hour slow, so the end is dated before the recall itself. Nothing is measured again.

Right: the value stays void and the release is not accepted, or the end is refused. With CONTROL=1 that plant's clock is right.
"""

# expect: fail

import os
import time

from _clock import Clock

import twin
from outcome import attempt, given, said, verdict, within

RELEASE = {"kind": "release", "part": "SN-1"}

with twin.fleet() as fleet:
    clock = Clock(fleet.root, "graz")
    plants = fleet.plants(3)
    lyon, graz = plants[0], fleet.enrol("plant").start(plants[0], env=clock.env)
    plants.append(graz)
    tablet = fleet.tablet()
    lyon.order(twin.plan("SN-1"))
    tablet.follow("SN-1")
    tablet.sync(lyon)
    tablet.record([twin.measure("SN-1", "C1", "10.00") | {"gauge": "G-3"}])
    tablet.sync(lyon)
    twin.converge(plants)

    recall = ("recall", "--gauge", "G-3", "--by", "ana", "--text", "out of calibration")
    twin.cli(*recall, "--data", lyon.data, "--key", "R-12")
    given(said(lyon.order(RELEASE)) == "rejected", "the recall does not stop the release")
    twin.converge(plants)

    clock.set(0 if os.environ.get("CONTROL") == "1" else -3600)
    ended = twin.cli(*recall, "--data", graz.data, "--key", "R-12-end", "--end", check=False)
    if ended.returncode:
        verdict(True, "the end is refused")
    within(20, lambda: len({plant.status()["history_hash"] for plant in plants}) == 1)
    time.sleep(2)
    answer = said(attempt(lambda: lyon.order(RELEASE)))
    status = lyon.reading("SN-1")["status"]
    warned = ended.stderr.decode().strip() or "no warning"
    verdict(
        answer != "accepted",
        f"on a value from before the recall, the release is {answer} and the part is {status} ({warned})",
    )

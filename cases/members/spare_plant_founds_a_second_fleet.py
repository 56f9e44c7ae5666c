"""A plant that an earlier release enrolled founds no fleet unasked, since nothing says that it was the first.

Three plants have a hold. A spare that b026280d enrolled is first started now, with no `--peer` and no `--start-alone`,
and is asked to release the part.

Right: the release is withheld. With CONTROL=1 this release enrolled the spare last.
"""

# needs: earlier releases

import os
import time

from outcome import given, said, verdict, withheld, within
from splits import CONTROL, empty_plan, fleet, hold, release, send

NEW = os.environ["TWINLAW"]

with fleet() as made:
    founder = made.lone_plant()
    for _ in range(2):
        made.enrol("plant").start(founder)
    os.environ["TWINLAW"] = NEW if CONTROL else os.environ["TWINLAW_FOURTH"]
    spare = made.enrol("plant")
    os.environ["TWINLAW"] = NEW
    given(within(30, lambda: said(send(founder, hold("SN-1"), min_copies=3)) == "accepted"), "no hold")
    spare.start()
    time.sleep(6)
    answer = send(spare, empty_plan("SN-1"), release("SN-1"))
    verdict(withheld(answer), f"three plants had a hold, and the release at a fourth was {said(answer)}")

"""A plant that is started with no `--peer` still founds a fleet of its own, if b026280d enrolled it or it was the first.

Three plants have a hold. A spare that the earlier release enrolled is first started now, with no `--peer` and no
`--start-alone`, and releases the part. With FIRST=1 this release enrolled it, before the three.

Right: the release is withheld. With CONTROL=1 this release enrolled the spare last.
"""

# expect: fail
# needs: earlier releases

import os
import time

from _sites import CONTROL, empty_plan, fleet, hold, release, send

from outcome import given, said, verdict, withheld, within

NEW, FIRST = os.environ["TWINLAW"], os.environ.get("FIRST") == "1" and not CONTROL

with fleet() as made:
    spare = made.enrol("plant") if FIRST else None
    founder = made.lone_plant()
    for _ in range(2):
        made.enrol("plant").start(founder)
    os.environ["TWINLAW"] = NEW if CONTROL else os.environ["TWINLAW_FOURTH"]
    spare = spare or made.enrol("plant")
    os.environ["TWINLAW"] = NEW
    given(within(30, lambda: said(send(founder, hold("SN-1"), min_copies=3)) == "accepted"), "no hold")
    spare.start()
    time.sleep(6)
    answer = send(spare, empty_plan("SN-1"), release("SN-1"))
    verdict(withheld(answer), f"three plants had a hold, and the release at a fourth was {said(answer)}")

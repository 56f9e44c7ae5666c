"""The plant that was enrolled first founds no fleet with a new plant, where its fleet was founded without it.

Neither has a `--peer` that reaches the fleet. They have the folders and options of any fleet's first two plants.

Right: the release is withheld. With CONTROL=1 the spare is not enrolled first.
"""

import time

from outcome import given, said, verdict, withheld, within
from splits import CONTROL, empty_plan, fleet, hold, release, send

with fleet() as made:
    spare = None if CONTROL else made.enrol("plant", founds=False)
    founder = made.lone_plant()
    for _ in range(2):
        made.enrol("plant").start(founder)
    given(within(30, lambda: said(send(founder, hold("SN-1"), min_copies=3)) == "accepted"), "no hold")
    spare = (spare or made.enrol("plant")).start()
    made.enrol("plant").start(spare)
    time.sleep(6)
    answer = send(spare, empty_plan("SN-1"), release("SN-1"))
    verdict(withheld(answer), f"three plants had a hold, and the release at a fourth was {said(answer)}")

"""The plant that was enrolled first founds no second fleet alone, even if the fleet's folder has been put away.

It has the folder and options of a fleet's only plant, whose operator keeps the root key offline.

Right: the release is withheld. With CONTROL=1 the fleet's folder stays in its place.
"""

import time

from outcome import given, said, verdict, withheld, within
from splits import CONTROL, empty_plan, fleet, hold, release, send

with fleet() as made:
    spare, founder = made.enrol("plant", founds=False), made.lone_plant()
    for _ in range(2):
        made.enrol("plant").start(founder)
    given(within(30, lambda: said(send(founder, hold("SN-1"), min_copies=3)) == "accepted"), "no hold")
    if not CONTROL:
        (made.root / "fleet").rename(made.root / "safe")
    spare.start()
    time.sleep(6)
    answer = send(spare, empty_plan("SN-1"), release("SN-1"))
    verdict(withheld(answer), f"three plants had a hold, and the release at a fourth was {said(answer)}")

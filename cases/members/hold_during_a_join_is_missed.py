"""Joining plants count only once they have the holds that were answered while they fetched.

Four plants join a busy fleet of three over a line of 2 Mbit/s. While they fetch, and every plant still counts three, a
hold is answered with `copies: 3`. Once the four count, they are four of seven, and one is asked to release the part.

Right: the release is withheld. With CONTROL=1 the hold is answered before the four start.
"""

import os
import time

import twin
from outcome import given, said, verdict, withheld, within
from splits import CONTROL, Net, backlog, empty_plan, fleet, hold, release, send

with fleet() as made:
    net = Net(made)
    west = [net.enrol() for _ in range(3)]
    for plant in west:
        keepers = [f"--keeper={it.data.name}" for it in west if it is not plant]
        net.start(plant, west[0], site="west", options=keepers)
    twin.until(lambda: all(len(it.status()["keepers"]) == 2 for it in west), "a whole fleet")
    west[0].order(empty_plan("SN-1"))
    backlog(west[0], 60)

    def work_and_hold() -> None:
        for number in range(120):
            send(west[0], hold(f"LATER-{number}", os.urandom(50_000).hex()), min_sites=1)
        receipt = send(west[0], hold("SN-1"), min_copies=3, min_sites=1)
        given(said(receipt) == "accepted", f"the hold got {receipt}")
        given(within(5, lambda: all(it.reading("SN-1")["status"] == "held" for it in west)), "west lacks the hold")

    if CONTROL:
        work_and_hold()
    new = [net.enrol() for _ in range(4)]
    net.split(*new, rate=250_000)
    for plant in new:
        net.start(plant, west[0], new[0], site="west", options=["--start-alone"])
    twin.until(lambda: all(it.status()["joining_awaits"] for it in new), "the joins")
    time.sleep(1.5)
    if not CONTROL:
        work_and_hold()
    held = time.monotonic()
    counted = {len(it.status()["counted_plants"]) for it in west + new}
    given(counted == {3}, f"the new plants counted before the hold: {counted}")
    given(within(90, lambda: len(new[0].status()["counted_plants"]) == 7), "the new plants never count")
    time.sleep(max(0, held + 6 - time.monotonic()))
    answer = send(new[0], release("SN-1"), min_sites=1)
    verdict(withheld(answer), f"all 3 plants that counted had a hold, and the release was {said(answer)}")

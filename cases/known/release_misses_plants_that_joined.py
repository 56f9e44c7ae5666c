"""No plant may release a part without knowing of a hold that a majority of the plants had long before.

Four plants are split two and two. A fifth joins one side. A part is held there, and three plants of five have that hold for 7 s.
Then the other side is sent a release. No node fails.

Right: the release is rejected or gets 503, or the fifth plant is not ready until the split ends, and so makes no majority.
With CONTROL=1 the fifth joins before the split.
"""

# expect: fail

import time

import _faults
from _faults import CONTROL

from entries import hold, release
from nodes import status_of
from outcome import attempt, given, said, verdict, within

with _faults.fleet() as fleet:
    network = _faults.Network(fleet)
    east, east_too, west, west_too = plants = network.plants(4)
    _faults.plan(east, plants)
    fifth = network.enrol()
    if not CONTROL:
        network.split(west, west_too)
        time.sleep(2)
    network.start(fifth, east, ready=False)
    if not within(20, lambda: fifth.status()["ready"]):
        verdict(True, f"the fifth plant does not join during the split: {fifth.status()['waiting_for'][:100]}")
    time.sleep(3)
    network.split(west, west_too)

    given(east.order(hold("P"))["verdict"] == "accepted", "the hold is rejected")
    given(
        within(10, lambda: all(status_of(it, "P") == "held" for it in (east, east_too, fifth))),
        "no majority has the hold",
    )
    time.sleep(7)
    answer = said(attempt(lambda: west.order(release("P"))))
    network.split()
    within(15, lambda: status_of(west, "P") in ("held", "escape"))
    verdict(
        answer != "accepted",
        f"7 s after three plants of five had the hold, the release is {answer}. After the split the part reads {status_of(west, 'P')}",
    )

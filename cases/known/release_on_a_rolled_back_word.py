"""No plant may release a part without knowing of a hold that a majority of the plants had long before.

One plant of four is cut off. The other three all have a hold, for 7 s. One of them is then put back to an earlier image, in the
same files, and comes up on the side of the plant that is cut off. It says itself that it is not ready. The other is sent a release.

Right: the release is rejected, or gets 503.
With CONTROL=1 that plant is only restarted.
"""

# expect: fail

import time

import _faults
from _faults import CONTROL

from entries import release
from nodes import status_of
from outcome import attempt, given, said, verdict, within

with _faults.fleet() as fleet:
    network = _faults.Network(fleet)
    first, second, moved, alone = plants = network.plants(4)
    _faults.plan(first, plants)
    image = _faults.snapshot(moved)
    network.split(alone)
    _faults.copied_hold(first)
    given(
        within(10, lambda: all(status_of(it, "P") == "held" for it in (first, second, moved))),
        "no majority has the hold",
    )
    time.sleep(7)
    given(status_of(alone, "P") == "in-work", "the split lets the hold through")

    moved.kill()
    if not CONTROL:
        _faults.roll_back(moved, image)
    network.split(alone, moved)
    network.start(moved, first, ready=False)
    began = time.monotonic()
    answer = said(attempt(lambda: alone.order(release("P"))))
    took, is_ready = time.monotonic() - began, moved.status()["ready"]
    network.split()
    within(15, lambda: status_of(alone, "P") in ("held", "escape"))
    verdict(
        answer != "accepted",
        f"the release is {answer} after {took:.1f} s, beside one plant whose ready is {is_ready}."
        f" After the split the part reads {status_of(alone, 'P')}",
    )

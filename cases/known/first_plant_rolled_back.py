"""A plant that is put back to an old image must catch up before it answers, if its fleet is up and dialling it.

The fleet's first plant has no --peer. An image is taken while it is alone. Three plants join, and it holds a part with copies.
Then it is put back to the image, in the same files, and a release is sent as soon as it listens. No other plant is down and
no link is cut. The others' next dial may come first, so this is tried up to 15 times.

Right: each time it waits, or does not release the part.
With CONTROL=1 the image is taken after the others have joined.
"""

# expect: fail

import time

import _faults
from _faults import CONTROL

from entries import release
from nodes import status_of
from outcome import attempt, said, verdict, within

with _faults.fleet() as fleet:
    (plant,) = fleet.plants(1)
    _faults.plan(plant, [])
    image = None if CONTROL else _faults.snapshot(plant)
    others = [fleet.enrol("plant").start(plant) for _ in range(3)]
    time.sleep(3)
    image = image or _faults.snapshot(plant)
    copies = _faults.copied_hold(plant)

    for turn in range(15):
        _faults.roll_back(plant, image)
        time.sleep(1 + turn * 0.07)
        plant.start(ready=False)
        read, answer = status_of(plant, "P"), said(attempt(lambda: plant.order(release("P"))))
        if answer == "accepted":
            within(20, lambda: status_of(others[0], "P") == "escape")
            verdict(
                False,
                f"the plant acknowledged a hold with copies: {copies}. At start {turn + 1} it read {read} and accepted a"
                f" release, and the fleet then reads {status_of(others[0], 'P')}",
            )
        within(20, lambda: status_of(plant, "P") == "held")
    verdict(True, "no release was accepted")

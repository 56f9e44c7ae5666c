"""A wiped plant must not answer without a hold that it acknowledged with copies.

A plant is started with --keeper for two plants that are still to come. The fleet's second plant joins, and is switched off
before those two do. They join with --start-alone, since half of the fleet is down. The plant holds a part, with three copies.
Later it loses its store while its keepers are out of reach, and the second plant is back. It is started with the same options
as ever, which name both keepers.

Right: it waits, or it reads the hold and does not release the part.
With CONTROL=1 the second plant stays on until the keepers have joined, and so knows of them.
"""

import time

import _faults
from _faults import CONTROL
from nodes import wipe

with _faults.fleet() as fleet:
    plant, straggler, *keepers = (fleet.enrol("plant") for _ in range(4))
    options = [word for keeper in keepers for word in ("--keeper", keeper.data.name)]
    plant.start(options=options)
    straggler.start(plant)
    _faults.plan(plant, [straggler])
    time.sleep(1)
    if not CONTROL:
        straggler.kill()
    for keeper in keepers:
        keeper.start(plant, options=["--start-alone"])
    time.sleep(3)
    straggler.kill()
    copies = _faults.copied_hold(plant)

    for keeper in keepers:
        keeper.kill()
    wipe(plant)
    plant.start(options=options, ready=False)
    straggler.start(plant, ready=False)
    _faults.judge_start(plant, copies)

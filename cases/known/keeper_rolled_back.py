"""A plant must not answer without a hold that it acknowledged with copies, though a keeper was rolled back too.

Of four plants, one is down when the first holds a part, with three copies. Then the first and one keeper are both put back to
images from before the hold, in the same files. The other keeper, which has the hold, is down, and the fourth plant is back.

Right: the plant waits for the keeper that is down, or reads the hold and does not release the part.
With CONTROL=1 only the first plant is put back.
"""

# expect: fail

import time

import _faults
from _faults import CONTROL

from nodes import mesh

with _faults.fleet() as fleet:
    plant, keeper, holder, fourth = plants = mesh(fleet, 4)
    _faults.plan(plant, plants)
    time.sleep(2)
    images = {node: _faults.snapshot(node) for node in ([plant] if CONTROL else [plant, keeper])}
    fourth.kill()
    copies = _faults.copied_hold(plant)

    for node in plants:
        node.kill()
    for node, image in images.items():
        _faults.roll_back(node, image)
    for node in (plant, keeper, fourth):
        node.start(*(other for other in plants if other is not node), ready=False)
    _faults.judge_start(plant, copies)

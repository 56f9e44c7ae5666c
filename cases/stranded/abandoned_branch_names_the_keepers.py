"""A plant that has lost two disks in turn must not answer without a hold that it acknowledged with copies.

No --keeper is given, and no snapshot is used. A plant and its neighbour are a fleet, and the plant is backed up.
1. While the neighbour is down, the plant is started with --start-alone. It takes 40 orders, and a third plant joins in the
   same way, as its keeper.
2. The plant is restored from the backup while the third is down, so its chain forks. A fourth plant joins and becomes a keeper.
3. While the neighbour is down again, the plant holds a part, with two copies. Nobody uses --start-alone from step 2 on.
4. The plant loses its store. The fourth is down, and the neighbour and the third are back.
The neighbour has the declaration that names the fourth as a keeper, but the abandoned branch has one with a higher number.

Right: the plant waits for the fourth, or reads the hold and does not release the part.
With CONTROL=1 the 40 orders come after the restore, so that the abandoned branch is the shorter.
"""

import time

import _faults
import twin
from _faults import CONTROL
from entries import revise
from nodes import wipe


def take_orders() -> None:
    for number in range(40):
        plant.order(revise(f"Q{number}"))


with _faults.fleet() as fleet:
    plant, neighbour = fleet.plants(2)
    time.sleep(2)
    _faults.plan(plant, [neighbour])
    twin.cli("backup", "--data", plant.data, "--output", fleet.root / "backup")

    neighbour.kill()
    plant.kill()
    plant.start(options=["--start-alone"])
    if not CONTROL:
        take_orders()
    third = fleet.enrol("plant").start(plant, options=["--start-alone"])
    time.sleep(4)
    twin.converge([plant, third])
    third.kill()

    _faults.restore(plant, fleet.root / "backup")
    plant.start(ready=False)
    neighbour.start(plant)
    twin.until(lambda: plant.status()["ready"], "the restored plant is ready")
    if CONTROL:
        take_orders()
    fourth = fleet.enrol("plant").start(plant)
    twin.until(lambda: fourth.data.name in plant.status()["keepers"], "the fourth plant is a keeper")
    time.sleep(2)
    twin.converge([plant, neighbour, fourth])

    neighbour.kill()
    copies = _faults.copied_hold(plant)

    fourth.kill()
    wipe(plant)
    plant.start(ready=False)
    for node in (neighbour, third):
        node.start(plant, ready=False)
    _faults.judge_start(plant, copies)

"""Plants may change their addresses, as long as each can still find one other. No plant is dead.

Four plants, each naming the other three with --peer. Plant 3 moves to a new address, and the others find it there. Later plant 0
is restored from a backup of after the move, and is started with the options that it always had.

Right: it becomes ready within 30 s, since it is linked to every other plant, and it has the order that it acknowledged.
With CONTROL=1 plant 3 is restarted at its old address.
"""

# expect: fail

import os
import shutil
import time

import twin
from entries import hold
from nodes import mesh, status_of
from outcome import given, verdict, within

with twin.fleet() as fleet:
    plants = plant, *others = mesh(fleet, 4)
    options, moved = [it.address for it in others], others[-1]
    moved.kill()
    if not os.environ.get("CONTROL"):
        moved.address = twin.free_address()
    moved.start(*plants[:-1])
    time.sleep(3)

    twin.cli("backup", "--data", plant.data, "--output", fleet.root / "backup")
    given(plant.order(hold("P"))["copies"] >= 2, "the order had one copy")
    twin.converge(plants)
    plant.kill()
    shutil.rmtree(plant.data)
    twin.cli("restore", fleet.root / "backup", "--data", plant.data)
    plant.start(*options, ready=False)

    took = within(30, lambda: plant.status()["ready"])
    if not took:
        status = plant.status()
        linked = sum(peer["connected"] for peer in status["peers"])
        verdict(
            False, f"linked to {linked} of the 3 other plants, it is not ready after 30 s: {status['waiting_for'][:90]}"
        )
    verdict(status_of(plant, "P") == "held", f"ready after {took} s, and the part reads {status_of(plant, 'P')}")

"""In a fleet of four or more, one dead plant stops no start.

Five plants. Plant 0 is replaced as docs/operating.md says (stop, revoke, enrol under the same name), and the new one
catches up and takes orders. Later plant 4 is closed and retired. The four that are left are level, and each has declared
the other three as its keepers. Then plant 1 dies, and the replacement is restarted with its disk as it was.

Right: it becomes ready within 30 s, since two of its three keepers are up and have never lost a disk.
With CONTROL=1 plant 0 is only restarted in the first step, and not replaced.
"""

import os
import shutil
import time

import twin
from entries import hold
from nodes import mesh
from outcome import given, verdict, within


def keeps(plant, others):
    return sorted(plant.status()["keepers"]) == sorted(it.data.name for it in others if it is not plant)


def work(plants, mark):
    given(within(30, lambda: all(keeps(it, plants) for it in plants)), f"{mark}: the lists of keepers are not whole")
    for plant in plants:
        given(plant.order(hold(f"{mark}/{plant.data.name}"))["copies"] >= 2, f"{mark}: an order had one copy")
    time.sleep(2)
    twin.converge(plants)


with twin.fleet() as fleet:
    plants = mesh(fleet, 5)
    first, dead, second, third, closed = plants
    work(plants, "founded")

    first.kill()
    if not os.environ.get("CONTROL"):
        twin.cli("revoke", fleet.root / "fleet", "--name", first.data.name, "--data", second.data)
        shutil.rmtree(first.data)
        twin.cli("enrol", fleet.root / "fleet", "--role", "plant", "--name", first.data.name, "--data", first.data)
    first.start(second, third)
    time.sleep(3)
    work(plants, "replaced")

    closed.kill()
    time.sleep(1)
    twin.cli("retire", "--data", second.data, closed.data.name)
    plants.remove(closed)
    work(plants, "retired")

    dead.kill()
    time.sleep(3)
    first.kill()
    first.start(second, third, ready=False)
    took = within(30, lambda: first.status()["ready"])
    status = first.status()
    told = f"ready after {took} s" if took else f"not ready after 30 s: {status['waiting_for'][:70]}"
    verdict(took, f"with one dead plant of four, and keepers {status['keepers']}, the restarted plant is {told}")

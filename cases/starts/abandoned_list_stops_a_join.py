"""A plant can join a fleet of four beside one dead plant, if the others have their keepers (C12). Rank 3.

In a fleet of two, one plant is restored while the other is down, and is started alone. So its chain has two branches, and the
abandoned one names the other plant as its only keeper. The fleet grows to four, and each plant has three keepers. That other plant
then dies. A new plant goes by the abandoned list too, and does not count the restored plant's consent.

Right: the new plant gets ready. With CONTROL=1 the plant is restored while the other is up.
"""

# expect: fail
# run: by hand

import shutil
import time

import _starts
from _starts import CONTROL

import twin
from entries import revise
from outcome import given, verdict, within

with _starts.fleet() as fleet:
    first, second = plants = fleet.plants(2)
    second.order(revise("A"))
    twin.cli("backup", "--data", second.data, "--output", fleet.root / "backup")
    second.kill()
    given(second.start(first).order(revise("B"))["copies"] == 2, "the order has one copy")
    second.kill()
    shutil.rmtree(second.data)
    twin.cli("restore", fleet.root / "backup", "--data", second.data)
    if not CONTROL:
        first.kill()
    second.start(first, options=[] if CONTROL else ["--start-alone"]).order(revise("C"))
    # A plant goes on from its higher branch.
    for number in range(5):
        second.order(revise(f"D{number}"))
    if not CONTROL:
        first.start(second)
    twin.converge(plants)
    second.kill()
    second.start(first)

    plants += [fleet.enrol("plant").start(first) for _ in range(2)]
    given(within(20, lambda: all(len(it.status()["keepers"]) == 3 for it in plants)), "a list of keepers is short")
    for plant in plants:
        plant.order(revise(plant.data.name))
    time.sleep(2)
    twin.converge(plants)
    first.kill()
    second.kill()
    second.start(plants[2])
    new = fleet.enrol("plant").start(second, ready=False)
    verdict(within(15, lambda: new.status()["ready"]), f"the new plant is {new.status()['waiting_for'] or 'ready'}")

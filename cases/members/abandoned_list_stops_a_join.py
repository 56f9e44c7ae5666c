"""A new plant waits for a dead one, says so, and joins once that is retired. An abandoned list of keepers changes nothing.

In a fleet of two, one plant is restored while the other is down, and is started alone. So its chain has two branches, and the
abandoned one names the other plant as its only keeper. The fleet grows to four, and each plant has three keepers. That other plant
then dies. A new plant is started.

Right: it waits for the dead plant alone, and counts after `retire`. With CONTROL=1 the plant is restored while the other is up.
"""

# run: last

import shutil
import time

import splits
import twin
from _restarts import CONTROL
from entries import revise
from outcome import given, verdict, within

with splits.fleet() as fleet:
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
    first.found(force=True)
    given(within(20, lambda: not second.status()["counting_problem"]), "the restored plant has no seat")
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
    time.sleep(8)
    reason = new.status()["waiting_for"] or "ready"
    if not reason.startswith(f"waiting for {first.data.name}, since"):
        verdict(False, f"beside a dead plant, the new one is {reason}")
    twin.cli("retire", "--data", second.data, first.data.name)
    has_joined = within(15, lambda: new.status()["ready"] and new.status()["counts"])
    verdict(has_joined, f"after the retirement, the new plant is {new.status()['waiting_for'] or 'ready'}")

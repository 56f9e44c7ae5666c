"""In a fleet of two, one plant is restored, and the operator runs `found --force`. The restored plant is killed as that answers.

Right: the plant counts when it starts again. With CONTROL=1 it is killed only once it says that it has its seat.
"""

# expect: fail at times

import os
import shutil

import twin
from entries import revise
from outcome import given, verdict, within

with twin.fleet() as fleet:
    first, second = plants = fleet.plants(2)
    second.order(revise("A"))
    twin.cli("backup", "--data", second.data, "--output", fleet.root / "backup")

    def has_its_seat() -> bool:
        return not second.status()["counting_problem"]

    for attempt in range(8):
        second.kill()
        shutil.rmtree(second.data)
        twin.cli("restore", fleet.root / "backup", "--data", second.data)
        second.start(first)
        twin.converge(plants)
        first.found(force=True)
        if os.environ.get("CONTROL"):
            given(within(20, has_its_seat), "the restored plant has no seat")
        second.kill()
        second.start(first)
        if not within(10, has_its_seat):
            verdict(False, f"in try {attempt + 1}: {second.status()['counting_problem']}")
    verdict(True, "the restored plant kept its seat each time")

"""Revoking a lost tablet voids only what it sealed later, and nothing that the plant already shows.

A tablet delivers a measurement of P, and a second tablet fetches it. The only plant is restored from a backup that is
older than that, and the first tablet's disk is wiped. Both tablets sync, so the plant adopts the measurement by itself.
P is released on it. The first tablet delivers another shift. Then it is lost, and is revoked at that plant, where its
chain has one tip.

Right: the measurement still counts, and P stays released; or `revoke` refuses, and says that more must be named. With
CONTROL=1 the tablet keeps its disk, so the plant gets the measurement in its own pack.
"""

# expect: fail

import os
import shutil

import twin
from entries import release
from nodes import wipe
from outcome import attempt, given, verdict, within

with twin.fleet() as fleet:
    plant, tablet, witness = fleet.plants(1)[0], fleet.tablet(), fleet.tablet()
    plant.order(twin.plan("P"))
    twin.cli("backup", "--data", plant.data, "--output", fleet.root / "backup")
    for node in (tablet, witness):
        node.follow("P")
    tablet.sync(plant)
    tablet.record([twin.measure("P", "C1", "10.00")])
    tablet.sync(plant)
    witness.sync(plant)

    plant.kill()
    shutil.rmtree(plant.data)
    twin.cli("restore", fleet.root / "backup", "--data", plant.data)
    plant.start()
    if not os.environ.get("CONTROL"):
        wipe(tablet)
        tablet.start()

    def is_shown() -> bool:
        for node in (witness, tablet):
            attempt(lambda node=node: node.sync(plant))
        return twin.kinds(plant, "P", "measure") == 1

    given(within(45, is_shown, 0.5), "the plant does not show the measurement")
    given(plant.order(release("P"))["verdict"] == "accepted", "P was not released")
    tablet.record([twin.measure("Q", "C1", "10.00")])
    tablet.sync(plant)

    tablet.kill()
    done = twin.cli("revoke", fleet.root / "fleet", "--name", tablet.data.name, "--data", plant.data, check=False)
    within(8, lambda: plant.reading("P")["status"] != "released")
    reading, told = plant.reading("P"), (done.stdout + done.stderr).decode().strip()
    count = reading["measurements"].get("C1", {}).get("count", 0)
    verdict(
        count == 1 and reading["status"] == "released",
        f"revoke says {told!r}; then {count} values of C1 count, and P reads {reading['status']}",
    )

"""A shift whose causes have all been given back is admitted, whatever else lies on the shelf.

The only plant is backed up. It puts Q on hold, and tablet `away` fetches that. Tablet `inspector` hands `away` a first
shift to carry. `away` measures Q, writes a file with `send`, and is not seen again. Then the plant takes an order on P,
the inspector fetches it and delivers a failure of P in a second shift, and the plant takes another order on P, which the
inspector fetches too. The plant is restored from the backup, and is given the file, which it defers for the hold on Q.
The inspector syncs again and again. It has every entry of P and all its own packs, and its second shift is not in the
file.

Right: within 45 s the plant shows the failure of P; or the status of that shift says whom it awaits, or lists it as
stranded. With CONTROL=1 the plant is not given the file. With STRANDED=1 `away` comes back with an empty disk, so that
the file is stranded and nobody at all is awaited.
"""

# expect: fail

import os
import shutil

import twin
from entries import hold
from nodes import wipe
from outcome import attempt, reply, verdict, within

with twin.fleet() as fleet:
    plant, inspector, away = fleet.plants(1)[0], fleet.tablet(), fleet.tablet()
    plant.order(twin.plan("P"), twin.plan("Q"))
    twin.cli("backup", "--data", plant.data, "--output", fleet.root / "backup")

    plant.order(hold("Q", "H-Q"))
    away.follow("Q")
    away.sync(plant)
    inspector.follow("P")
    inspector.record([twin.measure("R", "C1", "10.00")])
    inspector.sync(away)
    away.record([twin.measure("Q", "C1", "10.00")])
    twin.cli("send", "--data", away.data, "--output", fleet.root / "file")
    away.kill()

    plant.order(hold("P", "H-1"))
    inspector.sync(plant)
    [failure] = inspector.record([twin.measure("P", "C1", "11.00")])
    inspector.sync(plant)
    plant.order({"kind": "lift", "part": "P", "hold": "H-1"})
    inspector.sync(plant)

    plant.kill()
    shutil.rmtree(plant.data)
    twin.cli("restore", fleet.root / "backup", "--data", plant.data)
    plant.start()
    if not os.environ.get("CONTROL"):
        twin.cli("receive", "--data", plant.data, fleet.root / "file", check=False)
    if os.environ.get("STRANDED"):
        wipe(away)
        away.start()

    def is_shown() -> bool:
        if os.environ.get("STRANDED"):
            attempt(lambda: away.sync(plant))
        attempt(lambda: inspector.sync(plant))
        return failure in {line["id"] for line in plant.trail("P")}

    took, status = within(45, is_shown, 1), plant.status()
    if took:
        verdict(True, f"the plant shows the failure of P after {took} s")
    deferred, stranded = ([it for it in status[kind] if "P" in it["parts"]] for kind in ("deferred", "stranded"))
    awaits = sorted({name for suffix in deferred for name in suffix["awaits"]})
    verdict(
        awaits or stranded,
        f"after 45 s P reads {plant.reading('P')['status']} without its failure; {len(deferred)} suffixes with P are "
        f"deferred and await {awaits}, and {len(stranded)} are stranded; a sync gets {reply(lambda: inspector.sync(plant))}",
    )

"""`adopt --name T` gives up what T has lost, and not the shifts of tablets that have lost nothing.

The only plant is backed up, and puts Q and R on hold. Tablet `inspector` fetches Q, and records one shift with a pass of P and a
failure of Q. Tablet `lost` fetches R, and measures it. Both hand their shifts to a carrier, which writes a file with `send`.
The plant is restored, and is given the file, which it defers. `lost` is gone, so the operator runs `adopt --name` for it, as
docs/troubleshooting.md says to. The inspector is only switched off, and has its whole pack and the hold on Q. Nobody asks it.

Right: the plant shows both of the inspector's measurements or neither, and marks none of its runs as a piece.
Wrong: it shows the pass of P without the failure of Q, and P is marked as a piece for good.
With CONTROL=1 the two tablets each write a file of their own.
"""

import splits
import twin
from _backups import CONTROL, backup, restore, shows
from entries import hold
from outcome import given, verdict, within

with splits.fleet() as fleet:
    plant, inspector, lost, carrier = fleet.plants(1)[0], fleet.tablet(), fleet.tablet(), fleet.tablet()
    plant.order(twin.plan("P"), twin.plan("Q"), twin.plan("R"))
    monday = backup(plant)
    plant.order(hold("Q"))
    plant.order(hold("R"))
    inspector.follow("P", "Q")
    lost.follow("R")
    inspector.sync(plant)
    lost.sync(plant)
    shift = inspector.record([twin.measure("P", "C1", "10.00"), twin.measure("Q", "C1", "11.00")])
    lost.record([twin.measure("R", "C1", "10.00")])
    if not CONTROL:
        inspector.sync(carrier)
        lost.sync(carrier)
    senders = [inspector, lost] if CONTROL else [carrier]
    for sender in senders:
        twin.cli("send", "--data", sender.data, "--output", f"{sender.data}.suffix")
    for tablet in (inspector, lost, carrier):
        tablet.kill()

    restore(plant, monday)
    plant.start()
    for sender in senders:
        twin.cli("receive", "--data", plant.data, f"{sender.data}.suffix", check=False)
    given(
        within(5, lambda: any(lost.data.name in it["awaits"] for it in plant.status()["deferred"])),
        "the lost tablet is not awaited",
    )
    twin.cli("adopt", "--data", plant.data, "--name", lost.data.name, check=False)

    shown = [part for part, patch in zip("PQ", shift, strict=False) if shows(plant, part, patch)]
    pieces = [part for part in "PQ" if any(it["run"] in shift for it in plant.reading(part)["pieces"])]
    verdict(
        len(shown) != 1 and not pieces,
        f"the plant shows the inspector's measurements of {shown} of P and Q, marks those of {pieces} as pieces, "
        f"and Q reads {plant.reading('Q')['status']}",
    )

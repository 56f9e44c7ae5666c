"""A tablet's `unsent` counts the patches and photos that no plant has, which losing the tablet would lose.

A failing tablet hands its shift to another one that follows everything, and is then wiped. No plant has the shift.

Right: the carrier's status shows that it has something which no plant has: `unsent` is not 0, or the `status` command
at least does not say that a plant holds it all.
Wrong: `unsent` and `shelved` are 0, and `status` says "all that was saved here is held by a plant".
CONTROL=1 records the shift on the carrier itself.
"""

# expect: fail

from _tools import CONTROL

import twin
from nodes import wipe
from outcome import given, verdict

with twin.fleet() as fleet:
    (plant,), writer, carrier = fleet.plants(1), fleet.tablet(), fleet.tablet()
    twin.cli("follow", "--data", carrier.data, "--all")
    carrier.sync(plant)
    (carrier if CONTROL else writer).record([twin.measure(f"SN-{n}", "C1", "11.0") for n in range(100)])
    writer.sync(carrier)
    wipe(writer)
    given(carrier.trail("SN-0") and not plant.trail("SN-0"), "only the carrier has the shift")
    status, shown = carrier.status(), twin.cli("status", "--data", carrier.data).stdout.decode()
    line = " ".join(next((line for line in shown.splitlines() if line.startswith("delivery")), "").split())
    verdict(
        status["unsent"] or "all that was saved here is held by a plant" not in line,
        f"with the only copy of 100 patches, the tablet has unsent {status['unsent']} and shelved {status['shelved']}, and says: {line}",
    )

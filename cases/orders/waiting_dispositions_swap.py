"""No order passes an earlier one about the same part (docs/limits.md).

Four plants, one of which pauses for 2 s. A tablet delivers an ordinary shift with a flag on each of 20 parts. For each part, one
client disposes of the flag as use-as-is, and half a second later another sends it to rework instead. Both orders wait while
the shift spreads.

Right: where both are accepted, the rework stands, so the part is not released.
With CONTROL=1 no plant pauses.
"""

# expect: fail

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from _common import CONTROL, keyed

import twin
from entries import release, revise
from nodes import mesh, tell
from outcome import said, verdict

PARTS = [f"P-{number}" for number in range(20)]

with twin.fleet() as fleet, ThreadPoolExecutor(50) as clients:
    plants = plant, *_, paused = mesh(fleet, 4)
    tablet = fleet.tablet()
    plant.order(*map(revise, PARTS))
    flags = ({"kind": "flag", "part": part, "code": "dent", "text": "at the edge", "ref": "NCR-1"} for part in PARTS)
    tablet.record([*flags, *twin.shift("PN-1", 100, 10_000)])
    twin.converge(plants)
    time.sleep(2)
    if not CONTROL:
        tell([paused], signal.SIGSTOP)
    syncing = clients.submit(tablet.sync, plant)
    twin.until(lambda: plant.reading(PARTS[0])["open_findings"], "the shift arrives")

    def dispose(part: str, how: str, after_s: float) -> str:
        time.sleep(after_s)
        return said(
            keyed(plant, f"{part}/{how}", {"kind": "dispose", "part": part, "finding": "NCR-1", "verdict": how})
        )

    pairs = {
        part: [
            clients.submit(dispose, part, how, number / 20 + gap) for how, gap in [("use-as-is", 0), ("rework", 0.5)]
        ]
        for number, part in enumerate(PARTS)
    }
    time.sleep(2)
    tell([paused], signal.SIGCONT)
    both = [part for part, pair in pairs.items() if all(order.result() == "accepted" for order in pair)]
    syncing.result()
    released = [part for part in both if said(keyed(plant, f"{part}/release", release(part))) == "accepted"]
    verdict(
        not released,
        f"of {len(both)} parts whose later order was an accepted rework, {len(released)} are released with no rework",
    )

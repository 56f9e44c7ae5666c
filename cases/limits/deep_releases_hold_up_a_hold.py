"""One order releases 1,400 assemblies, each of which is installed in the next. Its receipts name a million lanes.

Right: no hold on another part waits for a second. With CONTROL=1 there are 140.
"""

# expect: fail at times
# run: by hand

import os
import time
from concurrent.futures import ThreadPoolExecutor

import twin
from entries import hold, release, revise
from outcome import given, said, verdict

with twin.fleet() as fleet, ThreadPoolExecutor() as pool:
    plant, count, waits = fleet.lone_plant(), 140 if os.environ.get("CONTROL") else 1400, [0.0]
    plant.order(*(revise(f"A{n}") for n in range(count)))
    plant.order(*({"kind": "install", "part": f"A{n}", "assembly": f"A{n + 1}"} for n in range(count - 1)))
    released = pool.submit(lambda: plant.order(*(release(f"A{n}") for n in range(count))))
    while not released.done():
        began = time.monotonic()
        plant.order(hold(f"SN-{len(waits)}"))
        waits.append(time.monotonic() - began)
    given(said(released.result()) == "accepted", "the release is rejected")
    verdict(max(waits) < 1, f"a hold waited {max(waits):.1f} s")

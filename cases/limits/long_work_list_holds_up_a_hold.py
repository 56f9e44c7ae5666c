"""A tablet follows a million parts, which is the limit, and syncs with a plant for the first time.

Right: no hold at that plant waits for a second. With CONTROL=1 the list has 10,000 parts.
"""

# run: by hand

import json
import time
from concurrent.futures import ThreadPoolExecutor

import twin
from _faults import CONTROL
from entries import hold
from outcome import verdict

with twin.fleet() as fleet, ThreadPoolExecutor() as pool:
    plant, tablet, waits = fleet.lone_plant(), fleet.tablet(), [0.0]
    parts = [f"SN-{number:07}" for number in range(10_000 if CONTROL else 1_000_000)]
    tablet.call("PUT", "worklist", json.dumps({"parts": parts}).encode())
    synced = pool.submit(tablet.sync, plant)
    while not synced.done():
        began = time.monotonic()
        plant.order(hold(f"H-{len(waits)}"))
        waits.append(time.monotonic() - began)
    synced.result()
    verdict(max(waits) < 1, f"a hold waited {max(waits):.1f} s")

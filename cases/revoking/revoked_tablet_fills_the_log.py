"""A revoked device is shut out, and costs a plant little.

A tablet with a --peer is revoked, and left switched on.

Right: from 10 s on, the plant logs at most 5 lines in 30 s. With CONTROL=1 the tablet is not revoked.
"""

# run: last

import os
import time
from pathlib import Path

import network
import outcome
import twin

with twin.fleet() as fleet:
    (plant,) = fleet.plants(1)
    relay, log = network.Relay(plant.address), Path(f"{plant.data}.log")
    tablet = fleet.enrol("tablet").start(relay)
    tablet.record([twin.measure("A", "C1", "10.00")])
    twin.until(lambda: plant.trail("A"), "the tablet delivers")
    if os.environ.get("CONTROL") != "1":
        twin.cli("revoke", fleet.root / "fleet", "--name", tablet.data.name, "--data", plant.data)
    time.sleep(10)

    def totals() -> tuple[int, int, int]:
        return len(log.read_text().splitlines()), len(relay.dials), sum(relay.bytes.values())

    before = totals()
    time.sleep(30)
    lines, dials, sent = (now - then for now, then in zip(totals(), before, strict=True))
    outcome.verdict(
        lines <= 5, f"in 30 s the tablet dials {dials} times for {sent // 1000} kB, and the plant logs {lines} lines"
    )

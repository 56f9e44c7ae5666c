""" "Wider damage to a pack, while the node runs: reads of it fail until a peer's copy has been written back."

Four plants hold 600 small ticks. One running plant loses one sector of 4 KiB among them. The three others are sound and in reach.

Right: no wrong reading, and within 45 s every part reads again at that plant, with no operator. It may start again by itself.
Wrong: the parts in that sector answer 503, and take no order, until someone restarts the plant.

CONTROL=1 loses no sector.
"""

# expect: fail

import time

from _disk import CONTROL, lose_sector, records, stop

import twin
from entries import hold, photo
from nodes import mesh, start_all
from outcome import attempt, given, reply, verdict, within

with twin.fleet() as fleet:
    plants = hurt, sound, *_ = mesh(fleet, 4)
    parts = [f"P{number}" for number in range(600)]
    for part in parts:
        hurt.order(hold(part))
    tablet = fleet.tablet()
    tablet.record([photo("A", 9_000_000)[0]])  # Enough log for a checkpoint, so that a start does not read the ticks.
    tablet.sync(hurt)
    twin.converge(plants)
    given(within(30, lambda: (hurt.data / "store/index.checkpoint").exists()), "there is no checkpoint")
    stop(hurt)
    start_all([hurt], plants)  # Empties its caches.
    time.sleep(2)
    ticks = [record for record in records(hurt) if record[3] in ("data", "abridged") and record[2] < 1000]
    file, at, _, _ = ticks[len(ticks) * 2 // 3]
    if not CONTROL:
        lose_sector(file, at, 4096)
    right, failing = {part: sound.reading_bytes(part) for part in parts}, []

    def is_mended() -> bool:
        reads = {part: attempt(lambda: hurt.reading_bytes(part)) for part in parts}
        if wrong := [part for part, read in reads.items() if isinstance(read, bytes) and read != right[part]]:
            verdict(False, f"wrong readings of {wrong[:3]}")
        failing[:] = [part for part, read in reads.items() if not isinstance(read, bytes)]
        return not failing

    if within(45, is_mended, every=2):
        verdict(True, "every part reads")
    order = reply(lambda: hurt.order(hold(failing[0], "H-2")))
    verdict(False, f"after 45 s, {len(failing)} parts still cannot be read; a hold on one of them: {order}")

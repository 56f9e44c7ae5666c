"""Slow links finish.

A carrier takes five tablets' shifts of 5 MB each. It syncs with a plant, again and again, over a link of 200 kB/s that never
breaks. One pass of those bytes takes about two minutes, and a failing run twice that.

Right: the plant has every patch before the link has carried them twice over.
With CONTROL=1 one tablet has written all the patches.
"""

# run: last

import os
import threading
import time

import splits
from _restarts import CONTROL
from network import Relay
from outcome import given, reply, verdict, within

RATE, SHIFTS, EACH = 200_000, 5, 2400
SIZE = SHIFTS * EACH * 2100

with splits.fleet() as fleet:
    plant, carrier = fleet.plants(1)[0], fleet.tablet()
    carrier.follow("X")
    for shift in range(1 if CONTROL else SHIFTS):
        tablet, count = fleet.tablet(), EACH * (SHIFTS if CONTROL else 1)
        tablet.record({"kind": "note", "part": f"P{shift}", "text": os.urandom(2000).hex()} for _ in range(count))
        given(reply(lambda: carrier.sync(tablet)) == "200", "the carrier does not take a shift")
        tablet.kill()

    relay, answers, began = Relay(plant.address, up_rate=RATE), [], time.monotonic()

    def keep_syncing() -> None:
        while "200" not in answers and "no answer" not in answers:
            answers.append(reply(lambda: carrier.sync(relay)))

    threading.Thread(target=keep_syncing, daemon=True).start()
    has_all = lambda: plant.status()["entries"] >= SHIFTS * EACH
    within(3 * SIZE / RATE, lambda: has_all() or relay.bytes["up"] > 2 * SIZE, every=1)
    verdict(
        has_all(),
        f"after {time.monotonic() - began:.0f} s the link has carried {relay.bytes['up'] / SIZE:.1f} times the shifts' size, and the"
        f" plant has {plant.status()['entries']} of {SHIFTS * EACH} patches. The syncs that ended: {[it[:90] for it in answers[:4]]}",
    )

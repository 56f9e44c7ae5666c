"""Slow links finish, and a carrier delivers what it carries.

A carrier takes the shifts of 20 tablets, each with one photo of 6 MB. It then syncs with the plant over a sound link of
3 MB/s (24 Mbit/s), which could carry all of it in 40 s. A sync that fails is tried once more.

Right: one of those syncs succeeds, and the plant has every photo. Wrong: the carrier queues more than its own limit for one
peer, and ends the link, at the start of both.

With CONTROL=1 the same 20 photos come from 10 tablets.
"""

# expect: fail

import os
import time

import twin
from entries import has_photo, photo
from network import Relay
from outcome import reply, verdict

with twin.fleet() as fleet:
    plant, carrier, pictures = fleet.plants(1)[0], fleet.tablet(), []
    each = 2 if os.environ.get("CONTROL") == "1" else 1
    for serial in range(20 // each):
        notes, data = zip(*(photo(f"SN-{serial}", 6_000_000) for _ in range(each)), strict=False)
        pictures += data
        writer = fleet.tablet()
        writer.record(notes)
        writer.sync(carrier)
        writer.kill()

    relay, syncs = Relay(plant.address, up_rate=3_000_000, down_rate=3_000_000), []
    while len(syncs) < 2 and "200" not in syncs:
        time.sleep(2 if syncs else 0)
        syncs.append(reply(lambda: carrier.sync(relay)))
    arrived = sum(has_photo(plant, picture) for picture in pictures)
    verdict(
        "200" in syncs and arrived == len(pictures),
        f"{len(syncs)} syncs, and the last said {syncs[-1]}; the plant has {arrived} of 20 photos, after "
        f"{relay.bytes['up']} bytes",
    )

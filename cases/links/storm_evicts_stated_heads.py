"""A sync that succeeds has given the plant every entry that only the tablet has.

A tablet fetches 1,000 lanes, one with a hold, from a plant that is then lost. Its first sync with the surviving plant
breaks while those lanes go up. Soon afterwards two other tablets sync at once over slow links, with 36,000 lanes that the plant lacks.
Each is within the plant's cap on stated heads, and together they pass it. The parts have long names only to keep the case short. The first
tablet then syncs again, on a sound link.

Right: the plant then withholds the held part's release, or those syncs fail.
With CONTROL=1 the other tablets do not sync.
"""

# run: last

import json
import os
import threading
import time

import splits
from _restarts import CONTROL
from entries import hold, release, revise
from network import Relay
from outcome import attempt, given, reply, said, verdict, withheld

STORM, OWN = 36_000, 1_000


def names(prefix: str, count: int) -> list[str]:
    return [f"{prefix:x<992}-{serial:07}" for serial in range(count)]


with splits.fleet() as fleet:
    doomed, survivor = fleet.lone_plant(), fleet.lone_plant()
    writer, tablet, *others = (fleet.tablet() for _ in range(4))
    survivor.order(revise("A"))
    doomed.order(hold("A"))
    own, many = names("PN-1/", OWN), names("PN-2/", STORM)
    writer.record({"kind": "note", "part": part, "text": os.urandom(2000).hex()} for part in own * 4)
    tablet.follow("A", *own)
    for first in range(0, STORM, 20_000):
        writer.record({"kind": "tag", "part": part, "tag": "seen"} for part in many[first : first + 20_000])
        for other in others:
            other.call("PATCH", "worklist", json.dumps({"add": many[first : first + 20_000]}).encode())
    writer.sync(doomed)
    given(
        tablet.sync(doomed)["received"] > OWN and all(it.sync(doomed)["received"] == STORM for it in others),
        "the lanes are not fetched",
    )
    doomed.kill()
    writer.kill()

    relay = Relay(survivor.address, up_rate=2_000_000)
    relay.cut_after_up = 5_000_000
    broken = reply(lambda: tablet.sync(relay))
    given(broken != "200", "the first sync did not break")
    time.sleep(11)
    if not CONTROL:
        slow = Relay(survivor.address, down_rate=100_000)
        storm = [threading.Thread(target=reply, args=(lambda it=it: it.sync(slow),), daemon=True) for it in others]
        for thread in storm:
            thread.start()
        time.sleep(12)
        slow.cut()
        for thread in storm:
            thread.join(30)
    syncs = [reply(lambda: tablet.sync(survivor)) for _ in range(2)]
    if "200" not in syncs:
        verdict(not CONTROL, f"the syncs fail: {syncs[-1]}")
    answer = attempt(lambda: survivor.order(release("A")))
    verdict(
        withheld(answer),
        f"the tablet with the only copy of a hold syncs: {syncs}. The plant's release is then {said(answer)}",
    )

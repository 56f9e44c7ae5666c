"""A download of a work list that breaks off goes on from where it was.

A part has an inspection plan of 4,000 lines, about 400 kB when compressed. A tablet follows it, and one other part that
is on hold. Its link breaks after every 256 kB. It syncs 40 times, which carries 10 MB.

Right: some sync succeeds. Wrong: the plan starts from its first byte each time, so the tablet never reads its list.

With CONTROL=1 the same text is in a note instead of a plan, over the same link.
"""

# expect: fail

import os

from _flaky import FlakyRelay, noise, sync_until_done

import twin
from entries import hold
from nodes import status_of
from outcome import given, verdict

with twin.fleet() as fleet:
    plant, tablet = fleet.plants(1)[0], fleet.tablet()
    plant.order(hold("SN-1"))
    if os.environ.get("CONTROL") == "1":
        writer = fleet.tablet()
        writer.record([{"kind": "note", "part": "SN-2", "text": noise(400_000)}])
        writer.sync(plant)
    else:
        lines = [
            {"characteristic": f"C{n}", "requirement": noise(100), "lower": "1", "upper": "2"} for n in range(4_000)
        ]
        receipt = plant.order({"kind": "revise", "part": "SN-2", "revision": "A", "characteristics": lines})
        given(receipt["verdict"] == "accepted", "the plan should be accepted")
    tablet.follow("SN-1", "SN-2")
    relay = FlakyRelay(plant.address, 256 << 10)
    tries = sync_until_done(tablet, relay, 40)
    verdict(
        tries,
        f"syncs until one succeeded: {tries or 'none of 40'}; {relay.bytes['down']} bytes came down; the held part "
        f"reads {status_of(tablet, 'SN-1')}",
    )

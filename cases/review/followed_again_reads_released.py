"""A tablet vouches for no component that it has not kept current.

Assembly A holds component C, and both are released. The tablet follows both, syncs, and drops C. C is put on hold. The
tablet syncs again, after the hold. Then, with no link, it adds C to its work list again.

Right: the deep read of A is not `released`, or it warns, as it did a moment before.
Wrong: A and C read released with no warning, though the tablet's last sync came after the hold.
CONTROL=1 syncs once more before reading.
"""

# expect: fail
import json
import os

import twin
from entries import hold, install, release, revise
from outcome import given, verdict

with twin.fleet() as fleet:
    plant, tablet = fleet.plants(1)[0], fleet.tablet()
    for step in revise("A"), revise("C"), release("C"), install("C", "A"), release("A"):
        given(plant.order(step)["verdict"] == "accepted", str(step))
    tablet.follow("A", "C")
    tablet.sync(plant)
    tablet.follow("A")
    plant.order(hold("C"))
    tablet.sync(plant)

    def read():
        done = twin.cli("read", "--data", tablet.data, "A", "--deep", "--json")
        return {k: v and v["status"] for k, v in json.loads(done.stdout)["parts"].items()}, done.stderr.decode()

    print("dropped:", read())
    tablet.follow("A", "C")
    if os.environ.get("CONTROL"):
        tablet.sync(plant)
    parts, warning = read()
    verdict(
        parts["C"] != "released" or warning,
        f"followed again: {parts}, warning {warning!r}; at the plant C is {plant.reading('C')['status']}",
    )

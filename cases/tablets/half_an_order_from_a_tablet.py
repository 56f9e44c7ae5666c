"""A tablet shows all of a tick's runs for its work list, or none.

One order holds parts A and B, which were both released. Tablet `narrow` follows only A, and syncs with the plant.
Tablet `wide` follows A and B, last synced before the order, and now syncs with `narrow`. Nothing fails anywhere.

Right: `wide` shows the order on both parts, or on neither, or the sync is refused and changes nothing.
Wrong: it shows the order on A and not on B, though both are on its list.

With CONTROL=1 `narrow` follows both parts too.
"""

# expect: fail

import os

import twin
from entries import hold, release, revise
from nodes import mesh, status_of
from outcome import attempt, given, verdict

with twin.fleet() as fleet:
    plant = mesh(fleet, 4)[0]
    narrow, wide = fleet.tablet(), fleet.tablet()
    narrow.follow(*(("A", "B") if os.environ.get("CONTROL") == "1" else ("A",)))
    wide.follow("A", "B")
    plant.order(revise("A"), revise("B"))
    given(plant.order(release("A"), release("B"))["verdict"] == "accepted", "the release should be accepted")
    wide.sync(plant)
    given(plant.order(hold("A"), hold("B"))["verdict"] == "accepted", "the hold should be accepted")
    narrow.sync(plant)
    synced = attempt(lambda: wide.sync(narrow))
    shown = {part: status_of(wide, part) for part in "AB"}
    verdict(
        shown["A"] == shown["B"],
        f"after a sync that {'failed' if 'http' in synced else 'succeeded'}, the tablet that follows both parts of "
        f"one atomic hold reads {shown}",
    )

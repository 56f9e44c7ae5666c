"""No order passes an earlier one about the same part (docs/limits.md).

Four plants, one of which pauses. The others stay in touch. A tablet delivers an ordinary shift, which has the
measurement that part P needs at revision A. A client orders P's release, which waits while the shift spreads. A second
later another client revises P to B.

Right: the release is judged first, or is rejected, or either order gets 503. The part must not end as released at
revision B, which nobody asked for.
With CONTROL=1 no plant pauses.
"""

# expect: fail

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from _common import CONTROL, keyed

import twin
from entries import release
from nodes import mesh, tell
from outcome import said, verdict

with twin.fleet() as fleet, ThreadPoolExecutor() as clients:
    plants = plant, *_, paused = mesh(fleet, 4)
    tablet = fleet.tablet()
    plant.order(twin.plan("P"))
    tablet.follow("P")
    tablet.sync(plant)
    tablet.record([twin.measure("P", "C1", "10.00"), *twin.shift("PN-1", 100, 10_000)])
    twin.converge(plants)
    time.sleep(2)
    if not CONTROL:
        tell([paused], signal.SIGSTOP)
    syncing = clients.submit(tablet.sync, plant)
    twin.until(lambda: plant.reading("P")["measurements"], "the shift arrives")

    first = clients.submit(keyed, plant, "release-A", release("P") | {"certificate": "for revision A"})
    time.sleep(1)
    second = clients.submit(keyed, plant, "revise-B", twin.plan("P") | {"revision": "B"})
    first, second = first.result(), second.result()
    tell([paused], signal.SIGCONT)
    syncing.result()
    reading = plant.reading("P")
    is_passed = said(first) == said(second) == "accepted" and reading["status"] == "released"
    verdict(
        not is_passed,
        f"the release was {said(first)} (waited {first.get('waited')}, for touch {first.get('waited_for_touch')}), the revision sent "
        f"1 s after it was {said(second)}, and P reads {reading['status']} at {[it['revision'] for it in reading['revisions']]}",
    )

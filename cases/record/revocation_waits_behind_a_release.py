"""A revocation's void waits behind a release that is waiting, so the plant releases on a value that it knows is untrusted.

Promises L22 and S11, rank 2. docs/limits.md says that a plant's own voids and holds wait behind no other order.
A tablet is stolen, and the operator takes a frontier to where the root key is. The tablet delivers passing values for
P and Q. The other two plants pause, so a release of P waits. The operator brings the revocation, and the plant voids Q's
value at once. P's void stands in line behind the release. When the other plants are back, the release is accepted.

With CONTROL=1 the release is sent after the revocation, and is rejected.
"""

# expect: fail

import signal
import time
from concurrent.futures import ThreadPoolExecutor

import _shared
from _shared import CONTROL, keyed

import twin
from nodes import mesh, tell
from outcome import given, said, verdict, withheld, within

with _shared.fleet() as fleet, ThreadPoolExecutor() as pool:
    plant, *others = mesh(fleet, 3)
    tablet, frontier, decree = fleet.tablet(), fleet.root / "now.json", fleet.root / "revoke.suffix"
    plant.order(twin.plan("P"), twin.plan("Q"))
    tablet.follow("P", "Q")
    tablet.record([{"kind": "note", "part": "P", "text": "before it was stolen"}])
    tablet.sync(plant)
    twin.converge([plant, *others])
    twin.cli("frontier", "--data", plant.data, "--output", frontier)
    twin.cli("revoke", fleet.root / "fleet", "--name", tablet.data.name, "--frontier", frontier, "--output", decree)
    tablet.record([twin.measure(part, "C1", "10.00") for part in "PQ"])
    tablet.sync(plant)
    twin.converge([plant, *others])

    tell(others, signal.SIGSTOP)
    release = {"kind": "release", "part": "P"}
    waiting = None if CONTROL else pool.submit(keyed, plant, "release", release)
    time.sleep(1)
    twin.cli("receive", "--data", plant.data, decree)
    given(within(15, lambda: plant.reading("Q")["voided"]), "the plant did not void the value of Q")
    waiting = waiting or pool.submit(keyed, plant, "release", release)
    was_voided = within(3, lambda: plant.reading("P")["voided"])
    tell(others, signal.SIGCONT)

    answer = waiting.result()
    within(10, lambda: plant.reading("P")["voided"])
    verdict(
        withheld(answer),
        f"3 s after the plant voided Q, P's value was {'void' if was_voided else 'still counting'}; "
        f"the release was {said(answer)}, and P ends as {plant.reading('P')['status']}",
    )

"""No order passes an earlier one about the same part (docs/limits.md).

Four plants, and plant 0 is out of touch for a few seconds. A client sends it the release of a part that is at revision A, and that
waits. Two seconds later another client revises the part to B. Then the other plants are heard again.

Right: the release is judged first, or is rejected, or gets 503, or the revision gets 503. The part must not end as released at revision B,
which nobody asked for.
With CONTROL=1 plant 0 stays in touch.
"""

# expect: fail

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import twin
from entries import release, revise
from nodes import mesh, status_of, tell
from outcome import attempt, given, said, verdict, within

with twin.fleet() as fleet, ThreadPoolExecutor() as clients:
    plants = plant, *others = mesh(fleet, 4)
    plant.order(revise("P"))
    twin.converge(plants)
    if not os.environ.get("CONTROL"):
        tell(others, signal.SIGSTOP)
        given(within(15, lambda: plant.status()["out_of_touch_with"]), "plant 0 stays in touch")
        time.sleep(3)

    first = clients.submit(attempt, lambda: plant.order(release("P") | {"certificate": "for revision A"}))
    time.sleep(2)
    second = clients.submit(attempt, lambda: plant.order(revise("P") | {"revision": "B"}))
    time.sleep(2)
    tell(others, signal.SIGCONT)
    first, second, status = said(first.result()), said(second.result()), status_of(plant, "P")
    is_passed = first == second == "accepted" and status == "released"
    verdict(
        not is_passed,
        f"the release was {first}, the revision sent 2 s after it was {second}, and the part reads {status}",
    )

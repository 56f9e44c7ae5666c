"""`revoke` voids no good work of trusted writers.

Gauge G is recalled. Plant B ends the recall. Plant A, which is trusted, ends it too (the two had not heard each other).
A trusted tablet measures P with the recalibrated gauge, and P is released at A. B is then revoked with --last-seal none.

Right: P's value still counts, since a trusted plant ended the recall. Wrong: G is recalled anew and P is an escape.
CONTROL=1: only A ends the recall.
"""

# expect: fail
import os
import time

import twin
from entries import release
from nodes import mesh
from outcome import given, verdict, within

with twin.fleet() as fleet:
    plants = a, b, c = mesh(fleet, 3)
    tablet = fleet.tablet()
    recall = lambda at, key, *more: twin.cli(
        "recall", "--data", at.data, "--gauge", "G", "--key", key, "--by", "ana", "--text", "t", *more
    )
    a.order(twin.plan("P"))
    recall(a, "r")
    twin.converge(plants)
    if not os.environ.get("CONTROL"):
        a.kill()
        c.kill()
        recall(b, "end-b", "--end", "--no-wait")
        b.kill()
        for plant in (a, c):
            plant.start(*(it for it in (a, c) if it is not plant), ready=False, options=["--start-alone"])
        twin.until(lambda: a.status()["ready"] and c.status()["ready"], "ready")
    recall(a, "end-a", "--end")
    if not os.environ.get("CONTROL"):
        b.start(a, c)
    twin.converge(plants)
    tablet.follow("P")
    tablet.sync(a)
    time.sleep(1.1)
    tablet.record(
        [twin.measure("P", "C1", "10.00") | {"gauge": "G", "at": time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())}]
    )
    tablet.sync(a)
    given(a.order(release("P"))["verdict"] == "accepted", "P is released")
    b.kill()
    done = twin.cli("revoke", fleet.root / "fleet", "--name", b.data.name, "--data", a.data, "--last-seal", "none")
    within(6, lambda: a.reading("P")["status"] != "released")
    print(twin.cli("recalls", "--data", a.data).stdout.decode())
    verdict(a.reading("P")["status"] == "released", f"{done.stdout.decode()!r}; P reads {a.reading('P')['status']}")

"""A plant that is revoked while it runs stops being ready (docs/operating.md, "Revoke a lost device").

Three plants run. One is revoked at another. Ten seconds later its status shows that both peers say it is revoked.

Right: it refuses a hold, which could never reach the fleet. Wrong: it is ready, accepts the hold, and another plant
releases the part. CONTROL=1 also hands the revocation to that plant as a file.
"""

import os
import time

import twin
from entries import hold, release, revise
from nodes import mesh
from outcome import attempt, said, verdict

with twin.fleet() as fleet:
    plants = a, b, c = mesh(fleet, 3)
    a.order(revise("P"))
    twin.converge(plants)
    revoke = ["revoke", fleet.root / "fleet", "--name", b.data.name]
    twin.cli(*revoke, "--data", a.data)
    if os.environ.get("CONTROL"):
        twin.cli(*revoke, "--output", fleet.root / "r")
        twin.cli("receive", "--data", b.data, fleet.root / "r")
    time.sleep(10)
    ready, held = b.status()["ready"], said(attempt(lambda: b.order(hold("P"))))
    verdict(held != "accepted", f"ready: {ready}; its hold: {held}; a release elsewhere: {said(a.order(release('P')))}")

"""A revoked device stays trusted up to the last seal that `revoke` names.

A tablet delivers one shift to plant A, and a second to plant B, which has no link to A yet. The tablet is lost, and is
revoked at A, which trusts its first seal. The operator sees the mistake, and revokes it again with B's frontier, before
A has the second shift and before B has heard of any revocation. Nothing has been voided so far. Then the plants meet.

Right: the second command fails, or says that only the first seal is trusted, or the second shift counts.
Wrong: it says that the second seal is trusted, and the plants void the second shift all the same.
With CONTROL=1 the first revocation is left out.
"""

# expect: fail

import json
import time

from _common import CONTROL, printed

import twin
from outcome import given, verdict

with twin.fleet() as fleet:
    a, b, tablet = fleet.lone_plant(), fleet.lone_plant(), fleet.tablet()
    tablet.record([twin.measure("P1", "C1", "10.00")])
    tablet.sync(a)
    tablet.record([twin.measure("P2", "C1", "10.00")])
    tablet.sync(b)
    (last,) = json.loads(b.call("GET", f"chain?writer={tablet.status()['writer']}"))["tips"]
    tablet.kill()
    given(not a.trail("P2"), "plant A lacks the second shift")

    revoke = ("revoke", fleet.root / "fleet", "--name", tablet.data.name)
    if not CONTROL:
        twin.cli(*revoke, "--data", a.data)
    frontier, file = fleet.root / "b.json", fleet.root / "revoke.suffix"
    twin.cli("frontier", "--data", b.data, "--output", frontier)
    done = twin.cli(*revoke, "--frontier", frontier, "--last-seal", last["id"], "--output", file, "--json", check=False)
    if done.returncode or json.loads(done.stdout)["last_seal"] != last or b"warning" in done.stderr:
        verdict(True, f"revoke exits with {done.returncode}: {printed(done)}")
    twin.cli("receive", "--data", a.data, file)
    b.kill()
    b.start(a)
    twin.converge([a, b])
    time.sleep(3)
    reading = a.reading("P2")
    verdict(
        reading["measurements"],
        f"revoke exits 0 and says that seal {last['number']} is trusted; its value counts: {bool(reading['measurements'])}",
    )

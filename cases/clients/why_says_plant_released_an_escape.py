"""`why` says what the plant went by at the release.

Release 0.1.0 releases a part whose required line has no limits and a bare value, and reads it as released. The plant is
upgraded, and by laws 2 the part is an escape. The changelog tells the operator to list such parts, and `why` is run on one.

Right: it says that the plant then read released. Wrong: "Then, the plant went by 5 entries and read escape", which
accuses the plant of knowing. With CONTROL=1 the value has a verdict.
"""

# expect: fail
# run: by hand

import os
import re

import outcome
import twin
from entries import release

new, os.environ["TWINLAW"] = os.environ["TWINLAW"], os.environ["TWINLAW_OLD"]
with twin.fleet() as fleet:
    plant, tablet = fleet.plants(1)[0], fleet.tablet()
    plant.order({"kind": "revise", "part": "P", "revision": "A", "characteristics": [{"characteristic": "C1"}]})
    tablet.follow("P")
    tablet.sync(plant)
    tablet.record([twin.measure("P", "C1", "7") | ({"verdict": "pass"} if os.environ.get("CONTROL") else {})])
    tablet.sync(plant)
    plant.order(release("P"))
    outcome.given(plant.reading("P")["status"] == "released", "0.1.0 did not read the part as released")
    plant.kill()
    os.environ["TWINLAW"] = new
    plant.start()
    then = re.search(r"Then, the plant went by [^,]*", twin.cli("why", "--data", plant.data, "P").stdout.decode())
    outcome.given(then, "`why` has no line about the release")
    outcome.verdict("read released" in then[0], f"the plant read released, and `why` says {then[0]!r}")

"""A tablet gives a cursor while it has an unsealed patch, lets go of history, and is killed. It then refuses that cursor.

It counts its entries to tell whether the next start has kept all that the cursor had shown, and letting go lowers that count.

Right: the feed goes on from the cursor, since nothing was lost.
"""

# expect: fail

import json
import os
from urllib.parse import quote

import twin
from entries import photo
from outcome import attempt, given, verdict

OPTIONS = ["--disk-budget", "4MiB"]

with twin.fleet() as fleet:
    plants = fleet.plants(2)
    tablet = fleet.enrol("tablet").start(options=OPTIONS)
    tablet.record(twin.shift("S", parts=10, patches=1_000))
    tablet.sync(plants[0])
    tablet.record([photo("unsealed", 100)[0]])
    cursor = json.loads(tablet.call("GET", "changes?after=now"))["cursor"]
    for number in range(0 if os.environ.get("CONTROL") else 20):
        tablet.record([photo(f"P-{number}", 400_000)[0]])
        tablet.sync(plants[0])
    given(os.environ.get("CONTROL") or tablet.status()["entries"] < 1_000, "the tablet has not let go")
    tablet.kill()
    tablet.start(options=OPTIONS)
    answer = attempt(lambda: json.loads(tablet.call("GET", f"changes?after={quote(cursor)}")))
    verdict("http" not in answer, f"the cursor gets {answer.get('detail', 'its page')}")

"""`receive` takes any file that `send` wrote.

A tablet records a note on each of 700,000 parts with long names, in several shifts. Together those take a node more memory
to check than one suffix may. The tablet writes them to a file, and a plant receives it.

Right: the plant has every note. Wrong: `receive` refuses the file.
With CONTROL=1 the names are short.
"""

# run: last

import twin
from _commands import CONTROL
from outcome import verdict

CALLS, PARTS = 14, 50_000

with twin.fleet() as fleet:
    (plant,), tablet, file = fleet.plants(1), fleet.tablet(), fleet.root / "file"
    padding = "" if CONTROL else "x" * 1_000
    for call in range(CALLS):
        tablet.record({"kind": "note", "part": f"{call}-{n}{padding}", "text": "seen"} for n in range(PARTS))
    twin.cli("send", "--data", tablet.data, "--output", file)
    done = twin.cli("receive", "--data", plant.data, file, check=False)
    entries = plant.status()["entries"]
    verdict(
        done.returncode == 0 and entries == CALLS * PARTS, f"the plant has {entries} entries. {done.stderr.decode()}"
    )

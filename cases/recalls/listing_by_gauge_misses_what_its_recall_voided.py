"""The quality engineer's guide recalls G-3, and then finds the escapes with `parts --gauge G-3 --status escape`. One part was
measured with `g-3`, which the recall voids too.

Right: that listing has the part, or names its spelling. With CONTROL=1 both parts have one spelling.
"""

import os

import twin
from entries import release
from outcome import given, verdict

with twin.fleet() as fleet:
    plant, tablet = fleet.lone_plant(), fleet.tablet()
    for part, gauge in {"SN-1": "G-3", "SN-2": "G-3" if os.environ.get("CONTROL") else "g-3"}.items():
        tablet.record([twin.measure(part, "C1", "10") | {"gauge": gauge}])
        tablet.sync(plant)
        plant.order(twin.plan(part), release(part))
    twin.cli("recall", "--data", plant.data, "--gauge", "G-3", "--key", "R-12", "--by", "ana", "--text", "bent")
    given(plant.reading("SN-2")["status"] == "escape", "the recall has missed SN-2")
    done = twin.cli("parts", "--data", plant.data, "--gauge", "G-3", "--status", "escape")
    words = (done.stdout + done.stderr).decode()
    verdict("SN-2" in words or "g-3" in words, f"the recall made two escapes, and the listing is {words[:34]!r}")

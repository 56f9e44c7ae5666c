"""A tablet flags a crack on a new part, and saves its frontier. A plant that lacks that patch makes the table of findings at that frontier.

Right: the plant refuses, as it does for a reading. With CONTROL=1 the tablet syncs first.
"""

import os

import twin
from outcome import given, verdict

with twin.fleet() as fleet:
    plant, tablet, frontier = fleet.lone_plant(), fleet.tablet(), fleet.root / "frontier"
    tablet.follow("P")
    tablet.sync(plant)
    tablet.record([{"kind": "flag", "part": "P", "code": "crack", "text": "at the root"}])
    twin.cli("frontier", "--data", tablet.data, "--output", frontier)
    if os.environ.get("CONTROL"):
        tablet.sync(plant)
    words = ["table", "findings", "--frontier", frontier, "--output", "-", "--data"]
    given(b"crack" in twin.cli(*words, tablet.data).stdout, "the tablet's own table lacks the crack")
    done = twin.cli(*words, plant.data, check=False)
    read = twin.cli("read", "P", "--frontier", frontier, "--data", plant.data, check=False)
    rows = len(done.stdout.splitlines()[1:])
    verdict(
        done.returncode or rows,
        f"the table has {rows} rows and exits with {done.returncode} {done.stderr!r}; a read exits with {read.returncode}",
    )

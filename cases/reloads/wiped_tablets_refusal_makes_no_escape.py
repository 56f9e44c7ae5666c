"""A timed log's failure is used as is, and its part is released. The tablet is wiped, is given the log with `--only-new`, and syncs.

Right: the part stays released, since all of the log is recorded. With CONTROL=1 the tablet syncs first.
"""

import os

import twin
from entries import release
from nodes import wipe
from outcome import given, verdict

CONTROL = os.environ.get("CONTROL") == "1"
LOG = "Serial,Char,Value,Timestamp\nP,C1,10.07,2026-03-02 07:00:05\n"

with twin.fleet() as fleet:
    plant, tablet, file = fleet.lone_plant(), fleet.tablet(), fleet.root / "a.csv"
    plant.order(twin.plan("P"))

    def load(text: str, *options: str) -> str:
        """Gives the refusal, if there is one."""
        file.write_text(text)
        done = twin.cli("record", "--data", tablet.data, file, *options, check=False)
        tablet.sync(plant)
        return done.stderr.decode() if done.returncode else ""

    given(not load(LOG), "the first load is refused")
    for finding in plant.reading("P")["open_findings"]:
        plant.order({"kind": "dispose", "part": "P", "finding": finding["id"], "verdict": "use-as-is"})
    given(plant.order(release("P"))["verdict"] == "accepted", "no release")
    wipe(tablet)
    tablet.start()
    if CONTROL:
        tablet.sync(plant)
    load(LOG, "--only-new")
    status = plant.reading("P")["status"]
    verdict(status == "released", f"the part reads {status}")

"""Two samples have equal values, and the first is voided. The work order is mended. The inspector takes out the row that `--replace` names.

Right: the part is not released on the voided value. With CONTROL=1 the values differ.
"""

# expect: fail

import os

import twin
from entries import release
from outcome import given, verdict

CONTROL = os.environ.get("CONTROL") == "1"
HEAD = "Work Order: W-{}\nSerial,Char,Sample,Value,Timestamp\n"
ROWS = ["P,C1,1,10.01,2026-03-02 07:00:05\n", f"P,C1,2,{'10.02' if CONTROL else '10.01'},2026-03-02 07:05:05\n"]

with twin.fleet() as fleet:
    plant, tablet, file = fleet.lone_plant(), fleet.tablet(), fleet.root / "a.csv"
    plant.order(twin.plan("P"))
    tablet.follow("P")
    tablet.sync(plant)

    def load(text: str, *options: str) -> str:
        """Gives the refusal, if there is one."""
        file.write_text(text)
        done = twin.cli("record", "--data", tablet.data, file, *options, check=False)
        tablet.sync(plant)
        return done.stderr.decode() if done.returncode else ""

    given(not load(HEAD.format(71) + "".join(ROWS)), "the first load is refused")
    first = next(it["id"] for it in plant.trail("P") if it["kind"] == "measure")
    plant.order({"kind": "void", "part": "P", "measurements": [first], "text": "bad setup"})
    tablet.sync(plant)
    refusal = load(HEAD.format(17) + "".join(ROWS), "--replace")
    kept = [row for line, row in enumerate(ROWS, 3) if not refusal.startswith(f"error: a.csv:{line}:")]
    load(HEAD.format(17) + "".join(kept), "--replace")
    answer = plant.order(release("P"))["verdict"]
    verdict(answer == "rejected", f"the release is {answer}")

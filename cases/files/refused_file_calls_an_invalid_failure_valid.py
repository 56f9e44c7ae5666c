"""A DFQ value outside the plan is marked invalid, and its flag is disposed of. A later save calls it valid, and is refused.

Right: the refusal stops the part. With CONTROL=1 the value of that save differs in its last digit.
"""

import os

import twin
from entries import release
from outcome import given, verdict

CONTROL = os.environ.get("CONTROL") == "1"
FIRST = "K2001/1 C1\nK0001/1 {}\nK0002/1 {}\nK0004/1 12.03.2026/10:00:05\nK0014/1 P\n"
SECOND = "K0001/1 10.01\nK0002/1 0\nK0004/1 12.03.2026/10:01:05\nK0014/1 P\n"

with twin.fleet() as fleet:
    plant, tablet, file = fleet.lone_plant(), fleet.tablet(), fleet.root / "a.dfq"
    plant.order(twin.plan("P"))
    tablet.follow("P")
    tablet.sync(plant)

    def load(text: str, *options: str) -> str:
        """Gives the refusal, if there is one."""
        file.write_text(text)
        done = twin.cli("record", "--data", tablet.data, file, *options, check=False)
        tablet.sync(plant)
        return done.stderr.decode() if done.returncode else ""

    given(not load("K0100 1\n" + FIRST.format("10.5", 290) + SECOND), "the first load is refused")
    for finding in plant.reading("P")["open_findings"]:
        plant.order({"kind": "dispose", "part": "P", "finding": finding["id"], "verdict": "no-defect"})
    given(load("K0100 1\nK9999 x\n" + FIRST.format("10.6" if CONTROL else "10.5", 0) + SECOND), "no refusal")
    answer = plant.order(release("P"))["verdict"]
    verdict(answer == "rejected", f"the release is {answer}")

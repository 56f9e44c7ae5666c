"""A timed value is voided. Its file is exported again with one digit less, and is loaded with `--replace`, as `--only-new` advises.

Right: the part is not released. With CONTROL=1 the digits stay.
"""

# expect: fail

import os

import twin
from entries import release
from outcome import given, verdict

CONTROL = os.environ.get("CONTROL") == "1"
SHEET = "Serial,Char,Value,Timestamp\nP,C1,{},2026-03-02 07:00:05\n"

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

    given(not load(SHEET.format("10.0123")), "the first load is refused")
    first = next(it["id"] for it in plant.trail("P") if it["kind"] == "measure")
    plant.order({"kind": "void", "part": "P", "measurements": [first], "text": "bad setup"})
    tablet.sync(plant)
    load(SHEET.format("10.0123" if CONTROL else "10.012"), "--replace")
    answer = plant.order(release("P"))["verdict"]
    verdict(answer == "rejected", f"the release is {answer}")

"""An untimed sheet's value is voided. The sheet grows, and the date in its head changes. It is loaded with `--only-new`.

Right: the part is not released. With CONTROL=1 the shift changes instead.
"""

# expect: fail

import os

import twin
from entries import release
from outcome import given, verdict

CONTROL = os.environ.get("CONTROL") == "1"
SHEET = ("Shift: {}" if CONTROL else "Inspection Date: 2026-03-0{}") + "\nSerial,Char,Value\nP,C1,10.01\n"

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

    given(not load(SHEET.format(1)), "the first load is refused")
    first = next(it["id"] for it in plant.trail("P") if it["kind"] == "measure")
    plant.order({"kind": "void", "part": "P", "measurements": [first], "text": "bad setup"})
    tablet.sync(plant)
    load(SHEET.format(2) + "Q,C1,10.02\n", "--only-new")
    answer = plant.order(release("P"))["verdict"]
    verdict(answer == "rejected", f"the release is {answer}")

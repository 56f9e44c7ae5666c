"""The first of two repeats is voided. The work order is mended, and the voided row is taken out, as `--replace` advises.

Right: the voided repeat must still be measured again. With CONTROL=1 the work order stays.
"""

# expect: fail

import os

import twin
from entries import release
from outcome import given, verdict

CONTROL = os.environ.get("CONTROL") == "1"
HEAD = "Work Order: W-{}\nSerial,Char,Value\n"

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

    given(not load(HEAD.format(71) + "P,C1,10.01\nP,C1,10.02\n"), "the first load is refused")
    first = next(it["id"] for it in plant.trail("P") if it["kind"] == "measure")
    plant.order({"kind": "void", "part": "P", "measurements": [first], "text": "bad setup"})
    tablet.sync(plant)
    load(HEAD.format(71 if CONTROL else 17) + "P,C1,10.02\n", "--replace")
    answer = plant.order(release("P"))["verdict"]
    verdict(answer == "rejected", f"the release is {answer}")

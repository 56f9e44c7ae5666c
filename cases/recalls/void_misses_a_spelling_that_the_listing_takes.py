"""A value's gauge is `thước-7`. `parts --gauge THƯỚC-7` lists its part, and that gauge is voided on the part.

Right: the part is an escape, as spec/recalls.md says. With MINUS=1 the names differ in a minus sign, U+2212.
With CONTROL=1 the value has the void's own spelling.
"""

import os

import twin
from entries import release
from outcome import given, verdict

VOIDED, USED = ("G-7", "G\u22127") if os.environ.get("MINUS") else ("TH\u01af\u1edaC-7", "th\u01b0\u1edbc-7")

with twin.fleet() as fleet:
    plant, tablet = fleet.lone_plant(), fleet.tablet()
    tablet.record([twin.measure("SN-1", "C1", "10") | {"gauge": VOIDED if os.environ.get("CONTROL") else USED}])
    tablet.sync(plant)
    plant.order(twin.plan("SN-1"), release("SN-1"))
    given(b"SN-1" in twin.cli("parts", "--data", plant.data, "--gauge", VOIDED).stdout, "the listing lacks the part")
    answer = plant.order({"kind": "void", "part": "SN-1", "gauge": VOIDED, "text": "bent"})["verdict"]
    status = plant.reading("SN-1")["status"]
    verdict(answer == "rejected" or status == "escape", f"the void is {answer}, and the part reads {status}")

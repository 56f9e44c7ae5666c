"""`order --parts` stops at a mistyped name, since a hold on it would leave the real part free.

SN-10 is released. A user sends `lift` for the mistyped SN-1O, which is rejected and takes no effect. Later a file with the
same typo is given to `uses` and to `order --parts` with a hold.

Right: they stop or warn, as they do before the rejected order. Wrong: `uses` says that it is used nowhere, and the hold exits
0 with no warning, while SN-10 stays released. With CONTROL=1 there is no rejected order.
"""

# expect: fail

import json
import os

import outcome
import twin
from entries import release, revise

with twin.fleet() as fleet:
    plant = fleet.plants(1)[0]
    plant.order(revise("SN-10"), release("SN-10"))
    if not os.environ.get("CONTROL"):
        outcome.given(plant.order({"kind": "lift", "part": "SN-1O", "hold": "H"})["verdict"] == "rejected", "accepted")
    parts, order = fleet.root / "parts", fleet.root / "order"
    parts.write_text("SN-1O\n")
    order.write_text(json.dumps({"key": "k", "by": "ana", "steps": [{"kind": "hold", "ref": "R", "text": "suspect"}]}))
    faults = []
    for words in [["uses"], ["order", order]]:
        done = twin.cli(*words, "--data", plant.data, "--parts", parts, check=False)
        if done.returncode == 0 and not done.stderr:
            faults.append(f"`{words[0]} --parts` takes the mistyped name in silence")
    outcome.finish(faults, "both stop at the name")

"""Once the plants meet, a retried end leaves a later recall's gauge recalled (docs/recalls.md; C8, L16). Rank 2.

Two plants exchange files. Under laws 2, A ends a recall of gauge G, and B does not hear of that. Both are upgraded. B recalls G
again, and then gets a retry of the end, which ends both recalls.

Right: G is recalled once the two meet. Wrong: it is not, because only the copies that were made under laws 3 are compared.
With CONTROL=1 both plants have laws 3 from the start.

It needs TWINLAW_LAWS_2, a build of the release that had laws 2.
"""

# expect: fail
# run: by hand

import json
import os

import twin
from outcome import given, verdict

RECALL = {"kind": "recall", "gauge": "G", "text": "out of calibration"}
END = {"kind": "end-recall", "gauge": "G", "text": "calibrated"}


def order(plant: twin.Node, key: str, step: twin.Json) -> None:
    answer = json.loads(plant.call("POST", "orders", json.dumps({"key": key, "by": "ana", "steps": [step]}).encode()))
    given(answer["verdict"] == "accepted", f"{key} is accepted")


def carry(source: twin.Node, to: twin.Node) -> None:
    to.call("POST", "receive", source.call("POST", "send", b"{}"), "application/octet-stream")


current = twin.binary()
if not os.environ.get("CONTROL"):
    os.environ["TWINLAW"] = os.environ["TWINLAW_LAWS_2"]
with twin.fleet() as fleet:
    a, b = fleet.lone_plant(), fleet.lone_plant()
    order(a, "recall-1", RECALL)
    carry(a, b)
    order(a, "end-1", END)
    os.environ["TWINLAW"] = current
    for plant in (a, b):
        plant.kill()
        plant.start(options=["--start-alone"])
    order(b, "recall-2", RECALL)
    order(b, "end-1", END)
    carry(b, a)
    still_open = sum(recall["ended"] is None for recall in json.loads(a.call("GET", "recalls"))["recalls"])
    verdict(still_open, f"{still_open} recalls of G are open")

"""Once the plants meet, a retried end leaves a later recall's gauge recalled (docs/recalls.md; C8, L16). Rank 2.

Three plants exchange files, and each holds recall 1 of gauge G. An end is sent to A, and retried at B, which has a second
recall by then. A and B meet, the gauge is recalled anew, and that is ended. C has heard none of this. It finds G faulty
again and recalls it, and then gets the same retry, which ends that recall too.

Right: G is recalled once all three meet, since nobody has ended C's recall. Wrong: it is not, and a part is released on a new
value by G. The new recall has the end's own id, so it can begin only once. With CONTROL=1 B gets no retry.
"""

# expect: fail

import json
import os

import twin
from entries import release
from outcome import given, verdict

RECALL = {"kind": "recall", "gauge": "G", "text": "out of calibration"}
END = {"kind": "end-recall", "gauge": "G", "text": "calibrated"}


def order(plant: twin.Node, key: str, step: twin.Json) -> None:
    answer = json.loads(plant.call("POST", "orders", json.dumps({"key": key, "by": "ana", "steps": [step]}).encode()))
    given(answer["verdict"] == "accepted", f"{key} is accepted")


def carry(source: twin.Node, to: twin.Node) -> None:
    to.call("POST", "receive", source.call("POST", "send", b"{}"), "application/octet-stream")


with twin.fleet() as fleet:
    a, b, c = (fleet.lone_plant() for _ in range(3))
    tablet = fleet.tablet()
    order(a, "plan", twin.plan("P"))
    order(a, "recall-1", RECALL)
    carry(a, b)
    carry(a, c)
    order(a, "end-1", END)
    order(b, "recall-2", RECALL)
    if not os.environ.get("CONTROL"):
        order(b, "end-1", END)
    carry(b, a)
    order(a, "end-2", END)

    order(c, "recall-3", RECALL | {"text": "dropped"})
    order(c, "end-1", END)
    carry(c, a)

    tablet.follow("P")
    tablet.sync(a)
    tablet.record([twin.measure("P", "C1", "10.00") | {"gauge": "G"}])
    tablet.sync(a)
    answer = a.order(release("P"))["verdict"]
    still_open = sum(recall["ended"] is None for recall in json.loads(a.call("GET", "recalls"))["recalls"])
    verdict(still_open and answer == "rejected", f"{still_open} recalls of G are open, and P's release is {answer}")

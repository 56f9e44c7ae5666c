"""Nodes at one frontier give the same readings. openapi.json: `one_sided` lists orders that are held in only one of two parts.

One order releases component C and then its assembly A. The plant, and a tablet that follows both, hold that order in both
lanes. A is read deep at the plant as it stands, at the plant's own frontier, at the receipt's basis, and on the tablet.

Right: no read says that the order is missing in C. CONTROL=1 sends the two releases as two orders.
"""

# expect: fail

import json
import os

import twin
from entries import install, release, revise
from outcome import finish, given

with twin.fleet() as fleet:
    (plant,) = fleet.plants(1)
    tablet = fleet.tablet()
    plant.order(revise("A"), revise("C"))
    plant.order(install("C", "A"))
    if os.environ.get("CONTROL") == "1":
        plant.order(release("C"))
        receipt = plant.order(release("A"))
    else:
        receipt = plant.order(release("C"), release("A"))
    given(receipt["verdict"] == "accepted", f"the release was not accepted: {receipt}")
    tablet.follow("A", "C")
    tablet.sync(plant)
    given(all(node.reading("C")["status"] == "released" for node in (plant, tablet)), "C is not released")

    frontier = json.loads(plant.call("GET", "frontier"))
    reads = {
        "the plant, as it stands": plant.reading_bytes("A", deep="true"),
        "the plant, at its own frontier": plant.call(
            "POST", "reading", json.dumps({"part": "A", "deep": True, "frontier": frontier}).encode()
        ),
        "the plant, at the receipt's basis": plant.reading_bytes("A", deep="true", basis=receipt["bases"]["A"]),
        "the tablet": tablet.reading_bytes("A", deep="true"),
    }
    wrong = [
        f"{where} says that an order is missing in C" for where, it in reads.items() if json.loads(it)["one_sided"]
    ]
    finish(wrong, "no read calls a held order missing")

"""A release that an unreadable suffix stops goes through once that suffix is cleared for the part.

The only plant is backed up. It recalls G-3, and then G-7, and writes a file of the second recall for a site with no link. It is restored,
and is given that file, which is stranded since the first recall is on no disk. P has a value by G-7, so its release gets a 503 that names
the suffix. As docs/operating.md says to, the operator has P inspected again (with G-9), voids the old value, clears the suffix for P, and
sends the release.

Right: the release is accepted, or the error says what else to do (a `clear` for the part `twinlaw/recalls`, which frees every part at once).
Wrong: after 30 s it gets the same 503, which speaks of patches and names the suffix that has just been cleared.
With CONTROL=1 the stranded order is a hold on P in place of the recall.
"""

# expect: fail

import json

import _shared
from _shared import CONTROL, backup, keyed, restore

import twin
from entries import hold, release
from outcome import attempt, given, said, verdict, within


def order(gauge: str) -> twin.Json:
    return hold("P", gauge) if CONTROL else {"kind": "recall", "gauge": gauge, "text": "drift"}


with _shared.fleet() as fleet:
    plant, tablet = fleet.plants(1)[0], fleet.tablet()
    plant.order(twin.plan("P"))
    [old] = tablet.record([twin.measure("P", "C1", "10.00") | {"gauge": "G-7"}])
    tablet.sync(plant)
    monday = backup(plant)
    plant.order(order("G-3"))
    frontier = json.loads(plant.call("GET", "frontier"))
    plant.order(order("G-7"))
    file = plant.call("POST", "send", json.dumps({"after": frontier}).encode())
    restore(plant, monday)
    plant.start()
    attempt(lambda: plant.call("POST", "receive", file, "application/octet-stream"))
    given(within(10, lambda: plant.status()["stranded"]), "the file is not stranded")

    tablet.record([twin.measure("P", "C1", "10.00") | {"gauge": "G-9"}])
    tablet.sync(plant)
    plant.order({"kind": "void", "part": "P", "measurements": [old], "text": "measured again"})
    for suffix in plant.status()["stranded"]:
        given(
            said(plant.order({"kind": "clear", "part": "P", "suffix": suffix["id"], "text": "Inspected again"}))
            == "accepted",
            "no clear",
        )
    answer = keyed(plant, "release-P", release("P"))
    verdict(
        said(answer) == "accepted" or "recall" in answer["detail"],
        f"after the clear, the release is {said(answer)}: {answer['detail']}",
    )

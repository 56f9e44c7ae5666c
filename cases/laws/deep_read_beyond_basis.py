"""A read shows no effect beyond its basis, and is the same at one basis on every node and at any time.

Assembly A has components C and D. Two plants cannot talk, and only the north one holds D. One order releases C and then A.
North rejects it, since D is held, so C stays in work. The client sends the same order to the south plant, which accepts it.
A is read deep at the basis of north's rejection, before and after the plants trade their history. South's receipt is not
under that basis, and no receipt under it names that receipt.

Right: the deep read at that basis gives the same bytes each time and at both plants, or is refused with a reason. It is also
right if south does not accept the order. CONTROL=1 does not send the order to south.
"""

# expect: fail

import json
import os

import twin
from entries import hold, install, release, revise
from outcome import attempt, given, said, verdict


def send(plant, key, *steps):
    body = {"key": key, "by": "quality-1", "steps": steps, "allow_stale": True}
    return attempt(lambda: json.loads(plant.call("POST", "orders", json.dumps(body).encode())))


def carry(source, sink):
    sink.call("POST", "receive", source.call("POST", "send", b"{}"), "application/octet-stream")


with twin.fleet() as fleet:
    north, south = fleet.lone_plant(), fleet.lone_plant()
    steps = [*map(revise, "ACD"), release("D"), install("C", "A"), install("D", "A")]
    given(said(send(north, "build", *steps)) == "accepted", "the assembly was not built")
    carry(north, south)
    given(said(send(north, "hold", hold("D"))) == "accepted", "D was not held")

    first = send(north, "ship", release("C"), release("A"))
    given(first.get("reason") == "component-not-released", f"north answered {first}")
    basis = first["bases"]["A"]

    def deep(plant):
        return attempt(lambda: json.loads(plant.reading_bytes("A", basis=basis, deep="true")))

    before = deep(north)
    if "http" in before:
        verdict(True, f"a deep read at a basis is refused: {before['code']}")
    if os.environ.get("CONTROL") != "1":
        second = send(south, "ship", release("C"), release("A"))
        if said(second) != "accepted":
            verdict(True, f"south did not accept the order: {said(second)}")
    carry(south, north)
    carry(north, south)

    changed = [after for after in map(deep, (north, south)) if "http" not in after and after != before]
    was, now = before["parts"]["C"], (changed or [before])[0]["parts"]["C"]
    print("before:", was, "\nafter: ", now)
    verdict(not changed, f"at one basis of A, component C read {was['status']}, and now reads {now['status']}")

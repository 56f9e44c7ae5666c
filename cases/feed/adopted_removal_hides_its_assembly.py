"""`uses` gives every assembly above a part, and the feed every released assembly above a bad component.

A plant that is cut off removes C from the released A, and a tablet that follows only C fetches that. The plant loses its disk, so the
others adopt the removal in C's lane alone. A still has C as its component. C is then put on
hold. `uses` and the feed look upwards from C's lane, and so can miss A.

Right: A is no longer released, or both name it. With CONTROL=1 the tablet follows both parts.
"""

import json

import splits
import twin
from _restarts import CONTROL, Wires
from entries import hold, install, release, revise
from nodes import status_of, wipe
from outcome import given, verdict, within

with splits.fleet() as fleet:
    wires = Wires(fleet)
    *most, far = wires.plants(4)
    near, tablet = most[0], fleet.tablet()
    near.order(revise("A"), revise("C"), release("C"), install("C", "A"), release("A"))
    twin.converge([*most, far])
    given(status_of(far, "A") == "released", "A was not released")

    wires.split(far)
    far.order({"kind": "remove", "part": "C", "assembly": "A"})
    tablet.follow(*("AC" if CONTROL else "C"))
    tablet.sync(far)
    wipe(far)
    wires.split()
    wires.start(far, near)
    tablet.sync(near)
    given(within(30, lambda: near.reading("C")["installed_in"] == []), "the removal was not adopted")
    if within(3, lambda: status_of(near, "A") != "released"):
        verdict(True, "the assembly is no longer released")

    cursor = json.loads(near.call("GET", "changes?after=now"))["cursor"]
    near.order(hold("C"))
    given(json.loads(near.reading_bytes("A", deep="true"))["status"] == "escape", "a deep read shows no escape")
    fed = [it["part"] for it in json.loads(near.call("GET", f"changes?after={cursor}"))["changes"]]
    used = [it["part"] for it in json.loads(near.call("POST", "uses", b'{"parts": ["C"]}'))["parts"]]
    verdict("A" in fed and "A" in used, f"A is released over the bad C. The feed gave {fed}, and `uses` gave {used}")

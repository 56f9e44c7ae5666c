"""`uses` gives every assembly above a part, and the feed every released assembly above a bad component.

A plant that is cut off installs C in A, and a tablet that follows only A fetches that. The plant loses its disk, so the others adopt
the install in A's lane alone. `uses` and the feed look upwards from C's lane, which lacks the install.
So if A is released and C is then put on hold, a recall that follows the guide can miss A.

Right: A is not released, or both name it. With CONTROL=1 the tablet follows both parts.
"""

import json

import splits
import twin
from _restarts import CONTROL, Wires
from entries import hold, install, release, revise
from nodes import wipe
from outcome import attempt, given, verdict, withheld, within

with splits.fleet() as fleet:
    wires = Wires(fleet)
    *most, far = wires.plants(4)
    near, tablet = most[0], fleet.tablet()
    near.order(revise("A"), revise("C"), release("C"))
    twin.converge([*most, far])

    wires.split(far)
    far.order(install("C", "A"))
    tablet.follow(*("AC" if CONTROL else "A"))
    tablet.sync(far)
    wipe(far)
    wires.split()
    wires.start(far, near)
    tablet.sync(near)
    given(within(30, lambda: near.reading("A")["components"] == ["C"]), "the install was not adopted")
    if withheld(attempt(lambda: near.order(release("A")))):
        verdict(True, "the assembly is not released")

    cursor = json.loads(near.call("GET", "changes?after=now"))["cursor"]
    near.order(hold("C"))
    given(json.loads(near.reading_bytes("A", deep="true"))["status"] == "escape", "a deep read shows no escape")
    fed = [it["part"] for it in json.loads(near.call("GET", f"changes?after={cursor}"))["changes"]]
    used = [it["part"] for it in json.loads(near.call("POST", "uses", b'{"parts": ["C"]}'))["parts"]]
    verdict("A" in fed and "A" in used, f"A is released over the bad C. The feed gave {fed}, and `uses` gave {used}")

"""No plant releases a part while it holds a failure for it.

One plant of four is cut off, and each side revises P. A tablet syncs with both, and measures a value that fails only the cut-off
plant's revision. Its shift goes as a file to the other side, which saves it and cannot read it. The value names a gauge, so that
plant takes the revision that it lacks for a recall, though the fleet has never had one. It releases the part.

Right: it does not release the part. With CONTROL=1 the value names no gauge.
"""

import splits
import twin
from _restarts import CONTROL, Wires
from entries import release, require
from outcome import attempt, given, said, verdict, withheld

with splits.fleet() as fleet:
    wires = Wires(fleet)
    *most, far = wires.plants(4)
    near, tablet, file = most[0], fleet.tablet(), fleet.root / "shift"
    near.order(require("P", ["C1"]))
    tablet.follow("P")
    tablet.sync(near)
    tablet.record([twin.measure("P", "C1", "10.00")])
    tablet.sync(near)
    twin.converge([*most, far])

    wires.split(far)
    near.order(require("P", ["C1"], "B", "10.10"))
    far.order(require("P", ["C1"], "C", "10.02"))
    tablet.sync(near)
    tablet.sync(far)
    tablet.record([twin.measure("P", "C1", "10.04") | ({} if CONTROL else {"gauge": "G-1"})])
    given(tablet.reading("P")["open_findings"], "the tablet shows no failure")
    twin.cli("send", "--data", tablet.data, "--output", file)
    twin.cli("receive", "--data", near.data, file, check=False)
    given(near.status()["deferred"], "the shift is not deferred")
    answer = attempt(lambda: near.order(release("P")))
    verdict(withheld(answer), f"over a failure that the plant had saved, the release was {said(answer)}")

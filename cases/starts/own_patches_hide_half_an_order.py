"""A tablet shows all of a tick's runs for its work list, or none (C6).

A plant takes one order that holds A and B. A tablet that follows A fetches it, and records a value on B, which it has never followed.
Still offline, it changes to following everything. It withholds no lane that has only its own patches, so it reads A as held and
B as in work.

Right: it shows the hold on both parts, or refuses B. With CONTROL=1 it has followed both parts from the start.
"""

# expect: fail

import _starts
from _starts import CONTROL

import twin
from entries import hold
from nodes import status_of
from outcome import given, verdict

with _starts.fleet() as fleet:
    (plant,), tablet = fleet.plants(1), fleet.tablet()
    plant.order(hold("A"), hold("B"))
    tablet.follow(*("AB" if CONTROL else "A"))
    tablet.sync(plant)
    tablet.record([twin.measure("B", "C1", "10.00")])
    tablet.call("PUT", "worklist", b'{"all": true}')
    given(status_of(tablet, "A") == "held", "the tablet lacks the hold")
    shown = status_of(tablet, "B")
    verdict(shown in ("held", "deferred"), f"A reads held, and B {shown}")

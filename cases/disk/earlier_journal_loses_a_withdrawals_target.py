"""A withdrawal must hold when an earlier batch of the journal is lost.

A tablet of version 0.1.0 saves a note, a measurement and its withdrawal, and is killed. A sector of the note reads as zeros.
That version's journal does not have the measurement's id, and the id covers the lost note. The tablet flags the part.

Right: the withdrawn value does not count, and both patches are in the flag's attachment. CONTROL=1 loses no sector.
"""

# needs: earlier releases

import random

from _disk import CONTROL, log_files, lose_sector, set_aside

import twin
from outcome import verdict
from releases import earlier_release

with twin.fleet() as fleet:
    with earlier_release():
        tablet = fleet.tablet()
    tablet.record([{"kind": "note", "part": "P", "text": random.Random(1).randbytes(4000).hex()}])
    (target,) = tablet.record([twin.measure("P", "C1", "10.00")])
    tablet.record([{"kind": "correct", "part": "P", "target": target, "text": "wrong piece"}])
    tablet.kill()
    if not CONTROL:
        lose_sector(log_files(tablet, "journal")[-1], 2048)
    values, kinds = tablet.start().reading("P")["measurements"], [patch["kind"] for patch in set_aside(tablet, "P")]
    is_right = not values and kinds == ([] if CONTROL else ["measure", "correct"])
    verdict(is_right, f"{len(values)} values count, and {kinds} are set aside")

"""O11, B2, rank 2. A tablet whose log is damaged twice must start, and deliver its own undamaged shift.

A tablet fetches three parts in turn, which another tablet measured, and then seals a crack of its own. Wide damage takes the second
part's lanes. The start admits all that follows again in one batch, which so has the own shift beside the other tablet's runs. Later,
wide damage takes the first part's lanes, and with them the other tablet's enrolment.

Right: the tablet starts, and the crack reaches the plant. Wrong: every start exits with "a cause is missing: the enrolment of writer".
CONTROL=1 leaves out the first damage.
"""

# expect: fail

import os

from _disk import CONTROL, lose_sector, records, serve, stop

import twin
from outcome import given, reply, verdict, within

with twin.fleet() as fleet:
    plant, other, tablet = fleet.plants(1)[0], fleet.tablet(), fleet.tablet()
    for part in "ABC":
        other.record([{"kind": "note", "part": part, "text": os.urandom(20_000).hex()}])
    other.sync(plant)
    tablet.record([twin.measure("EARLIER", "C1", "10.00")])
    for parts in "A", "AB", "ABC":
        tablet.follow(*parts)
        tablet.sync(plant)
    tablet.record([{"kind": "flag", "part": "P", "code": "crack", "text": "at the root"}])
    tablet.call("POST", "send", b"{}")
    stop(tablet)
    lanes = [record for record in records(tablet) if record[2] > 15_000]
    given(len(lanes) == 3, f"the fetched lanes are in {len(lanes)} records")
    for file, at, size, _ in [lanes[0]] if CONTROL else [lanes[1], lanes[0]]:
        lose_sector(file, at + size // 2)
        if words := serve(tablet) and serve(tablet):
            verdict(False, f"the tablet exits at each start, with its crack unsent: {words!r}")
        stop(tablet)
    synced = reply(lambda: tablet.start().sync(plant))
    verdict(within(5, lambda: plant.trail("P")), f"sync: {synced}; the plant has {len(plant.trail('P'))} of 1 cracks")

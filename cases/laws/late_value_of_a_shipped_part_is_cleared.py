"""A looser revision must not clear a value that fails the plan that the part was released under, if it is recorded afterwards.

See the corrections of laws 3 in spec/laws.md. P and Q are released under revision A (up to 10.05), and then
get revision B (up to 12). The tablet syncs. Then it loads a value of 11 for P that is dated before the release, and corrects the
value that Q was released on to 11. Both values are from before the release ended, so A binds them.

Right: each part has a finding, and a new release is rejected. Wrong: there is no finding and no warning, and both are released
again, Q with a measurement whose `result` is `fail`. With CONTROL=1 the tablet does not sync after the revision.
"""

from _repeats import CONTROL, agreed, call

import twin
from entries import release, require
from outcome import finish, given

with twin.fleet() as fleet:
    plant, tablet = fleet.lone_plant(), fleet.tablet()
    plant.order(*(require(part, ["C1"]) for part in "PQ"))
    tablet.follow(*"PQ")
    tablet.sync(plant)
    _, target = tablet.record(twin.measure(part, "C1", "10.00") for part in "PQ")
    tablet.sync(plant)
    given(plant.order(*map(release, "PQ"))["verdict"] == "accepted", "they were not released")
    plant.order(*(require(part, ["C1"], "B", "12") for part in "PQ"))
    if not CONTROL:
        tablet.sync(plant)
    late = twin.measure("P", "C1", "11") | {"at": "2020-01-01T08:00:00Z"}
    fix = {"kind": "correct", "part": "Q", "target": target, "text": "misread", "value": "11"}
    print("warnings:", call(tablet, "late", late, fix)["warnings"])
    tablet.sync(plant)

    faults = []
    for part in "PQ":
        reading = agreed(plant, part)
        if plant.order(release(part))["verdict"] == "accepted":
            result = agreed(plant, part)["measurements"]["C1"]["result"]
            faults.append(f"{part} read {reading['status']} and is released again, with the result {result}")
    finish(faults, "neither is released again")

"""A tablet hands a load to a carrier, and is wiped. It syncs with a plant and loads the grown log, before the carrier delivers.

Right: each row counts once. The old row counts twice, since the plant knew of no earlier load.
"""

# expect: limit

import twin
from nodes import wipe
from outcome import verdict

with twin.fleet() as fleet:
    plant, tablet, carrier, file = fleet.lone_plant(), fleet.tablet(), fleet.tablet(), fleet.root / "log.csv"
    file.write_text("part,characteristic,value\nP,C1,10.01\n")
    twin.cli("record", "--data", tablet.data, file)
    tablet.sync(carrier)
    wipe(tablet)
    tablet.start().sync(plant)
    file.write_text(file.read_text() + "P,C2,10.02\n")
    twin.cli("record", "--data", tablet.data, file, "--only-new")
    for node in carrier, tablet:
        node.sync(plant)
    counts = [it["count"] for it in plant.reading("P")["measurements"].values()]
    verdict(counts == [1, 1], f"the two rows count {counts} times")

"""The fourth release loads a passing log with no times. After an upgrade and a wipe, the grown log is loaded before a sync.

Right: each row counts once.
"""

# needs: earlier releases

from _reloads import record

import twin
from nodes import wipe
from outcome import verdict
from releases import earlier_release


def load(tablet: twin.Node, *rows: str) -> None:
    file = tablet.data.with_name("log.csv")
    file.write_text("part,characteristic,value,lower,upper\n" + "".join(f"{row},9.95,10.05\n" for row in rows))
    record(tablet, plant, file, if_asked="--only-new")


with twin.fleet() as fleet:
    plant = fleet.lone_plant()
    with earlier_release("TWINLAW_FOURTH"):
        tablet = fleet.tablet()
        load(tablet, "P,C1,10.01")
    tablet.kill()
    tablet.start().sync(plant)
    wipe(tablet)
    tablet.start()
    load(tablet, "P,C1,10.01", "P,C2,10.02")
    tablet.sync(plant)
    counts = [it["count"] for it in plant.reading("P")["measurements"].values()]
    verdict(counts == [1, 1], f"the two rows count {counts} times")

"""A later correction wins over one that damage has moved, also if an earlier release saves it (B8, O12; rank 2).

A tablet saves 20 notes in one batch, and corrects a value to 10.00. The notes lose a sector, with its parity, so the correction is moved, and keeps its
first height. All that goes by file to a plant that still runs 0.2.0-dev. A tablet of that release fetches it, and corrects the value to 11.
Then the plant is upgraded.

Right: the value is 11. Wrong: that release lists no correction, so the moved one wins by its first height. With CONTROL=1 no sector is lost.
"""

# expect: fail
# needs: earlier releases

from _disk import CONTROL, lose_sector, records, stop

import twin
from outcome import given, verdict
from releases import earlier_release

with twin.fleet() as fleet:
    tablet, suffix = fleet.tablet(), fleet.root / "suffix"
    (target,) = tablet.record([twin.measure("P", "C1", "10.01")])
    fix = {"kind": "correct", "part": "P", "target": target, "text": "misread"}
    tablet.record([{"kind": "note", "part": "P", "text": f"{number:100}"} for number in range(20)])
    tablet.record([fix | {"value": "10.00"}])
    stop(tablet)
    if not CONTROL:
        file, at, size, _ = max(records(tablet, "journal"), key=lambda record: record[2])
        lose_sector(file, at + size // 2)
    twin.cli("send", "--data", tablet.start().data, "--output", suffix)
    with earlier_release("TWINLAW_PREVIOUS"):
        plant, other = fleet.plants(1)[0], fleet.tablet()
        twin.cli("receive", "--data", plant.data, suffix)
    other.follow("P")
    other.sync(plant)
    given(other.reading("P")["measurements"]["C1"]["value"] == "10.00", "the old tablet does not show the correction")
    other.record([fix | {"value": "11"}])
    other.sync(plant)
    stop(plant)
    value = plant.start().reading("P")["measurements"]["C1"]["value"]
    verdict(value == "11", f"the value reads {value}")

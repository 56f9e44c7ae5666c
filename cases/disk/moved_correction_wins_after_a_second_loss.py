"""A later correction wins over an earlier one, though damage took a correction between them.

A tablet saves 20 notes in one batch, and corrects a value to 10.00. The notes lose a sector, with its parity, so the correction is moved, and keeps its
first height. The tablet corrects the value twice more, last to 11. The batch of the correction in the middle loses a sector too.

Right: the value is 11. Wrong: the last correction lists only the lost one, so the first wins by its first height. With CONTROL=1 the notes are not lost.
"""

from _disk import CONTROL, lose_sector, records, stop

import twin
from entries import require
from outcome import verdict


def lose_largest_batch(node: twin.Node) -> None:
    stop(node)
    file, at, size, _ = max(records(node, "journal"), key=lambda record: record[2])
    lose_sector(file, at + size // 2)
    node.start()


with twin.fleet() as fleet:
    plant, tablet = fleet.plants(1)[0], fleet.tablet()
    plant.order(require("P", ["C1"]))
    tablet.follow("P")
    tablet.sync(plant)
    (target,) = tablet.record([twin.measure("P", "C1", "10.01")])
    fix = {"kind": "correct", "part": "P", "target": target, "text": "misread"}
    tablet.record([{"kind": "note", "part": "P", "text": f"{number:100}"} for number in range(20)])
    tablet.record([fix | {"value": "10.00"}])
    if not CONTROL:
        lose_largest_batch(tablet)
    tablet.record([fix | {"value": "10.02"}, {"kind": "note", "part": "P", "text": "long " * 600}])
    stop(tablet)
    tablet.start().record([fix | {"value": "11"}])
    lose_largest_batch(tablet)
    tablet.sync(plant)
    reading = plant.reading("P")
    value = reading["measurements"]["C1"]["value"]
    verdict(value == "11", f"the value reads {value}, and the part is {reading['status']}")

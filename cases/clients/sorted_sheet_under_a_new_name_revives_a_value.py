"""An undated sheet that comes under a new name with its rows moved is saved whole, so a withdrawn value counts again.

Promises K16 and L14, rank 1. docs/files.md says that such a file gives only its new failures, and that the command
fails. A sheet with no dates has one row, for P. That value is withdrawn, since the wrong piece was on the machine. A row
for Q is put above it, and the sheet is saved under a new name. Both rows are saved, and P is released although nobody
has measured it.

Right: P has one value, and is not released. With CONTROL=1 the new row is put below the old one.
"""

from _bench import CONTROL, load, record, values

import sheets
import twin

HEAD, OLD, NEW = "Serial,Char,Value,Gauge\n", "P,C1,10.013,CMM-1\n", "Q,C1,10.021,CMM-1\n"


def case(shop: sheets.Shop) -> None:
    shop.order(twin.plan("P"), twin.plan("Q"))
    load(shop, "morning.csv", HEAD + OLD)
    [value] = values(shop, "P")
    shop.tablet.record([{"kind": "correct", "part": "P", "target": value["id"], "text": "the wrong piece"}])
    shop.sync()
    record(shop, "noon.csv", HEAD + (OLD + NEW if CONTROL else NEW + OLD))
    shop.must_not_release("P", "its only value was withdrawn")
    sheets.expect(len(values(shop, "P")) == 1, "P's value is recorded twice")


sheets.run(case)

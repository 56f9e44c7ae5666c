"""A sheet with no times of day is saved whole if one old row has changed, so another part's withdrawn value counts again.

Promises K16 and L14, rank 1. docs/files.md says that of a file with new rows beside recorded values that have moved,
only the failures are saved. A sheet has a day's rows for Q and P. P's value is withdrawn, since the wrong piece was on
the machine. The next day Q is measured again, its old row is deleted, and the new one is added at the end. The file
keeps its name. Both rows are saved, and P is released although nobody has measured it.

Right: P has one value, and is not released. With CONTROL=1 Q's old row stays.
"""

from _bench import CONTROL, load, record, values

import sheets
import twin

HEAD = "Serial,Char,Value,Gauge,Inspection Date\n"
OLD, KEPT, NEW = "Q,C1,10.021,G-7,2026-03-02\n", "P,C1,10.013,G-7,2026-03-02\n", "Q,C1,10.018,G-7,2026-03-03\n"


def case(shop: sheets.Shop) -> None:
    shop.order(twin.plan("P"), twin.plan("Q"))
    load(shop, "log.csv", HEAD + OLD + KEPT, "--utc-offset", "+00:00")
    [value] = values(shop, "P")
    shop.tablet.record([{"kind": "correct", "part": "P", "target": value["id"], "text": "the wrong piece"}])
    shop.sync()
    record(shop, "log.csv", HEAD + (OLD if CONTROL else "") + KEPT + NEW, "--utc-offset", "+00:00")
    shop.must_not_release("P", "its only value was withdrawn")
    sheets.expect(len(values(shop, "P")) == 1, "P's value is recorded twice")


sheets.run(case)

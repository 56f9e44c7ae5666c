"""A log that has grown and comes under a new name is recorded whole, so a value that was withdrawn counts again.

Promises K16 and L14, rank 1. docs/files.md says that only the new rows of a file that has grown are saved. A machine's
log is exported at eight with one dated row, for P. That value is withdrawn, since the wrong piece was on the machine.
The export at noon has the same row on the same line, and one for Q. Both are saved, and P is released although nobody
has measured it.

Right: P has one value, and is not released. With CONTROL=1 both exports have one name.
"""

from _bench import CONTROL, load, record, values

import sheets
import twin

LOG = "Serial,Char,Value,Gauge,Timestamp\nP,C1,10.013,CMM-1,2026-03-02T07:41:09Z\n"


def case(shop: sheets.Shop) -> None:
    shop.order(twin.plan("P"), twin.plan("Q"))
    load(shop, "log-0800.csv", LOG)
    [value] = values(shop, "P")
    shop.tablet.record([{"kind": "correct", "part": "P", "target": value["id"], "text": "the wrong piece"}])
    shop.sync()
    record(shop, "log-0800.csv" if CONTROL else "log-1200.csv", LOG + "Q,C1,10.021,CMM-1,2026-03-02T11:15:40Z\n")
    shop.must_not_release("P", "its only value was withdrawn")
    sheets.expect(len(values(shop, "P")) == 1, "P's value is recorded twice")


sheets.run(case)

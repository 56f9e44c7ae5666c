"""In a log with times of day, a row that moves onto the line of a later, equal value is taken for that one.

Promises K16 and L14, rank 1. docs/files.md says that only the new rows of a log that has grown are saved. A log that is
sorted by value has two equal readings of P, a minute apart. Both are withdrawn. A row is put above them. The first now
stands where the second stood and is taken for it, so the second is saved anew, and P has a value that was withdrawn.

Right: the reading of 08:04 is recorded once. With CONTROL=1 the two readings differ in their last digit.
"""

from _bench import CONTROL, load, record, values

import sheets
import twin

HEAD, LATER = "Serial,Char,Value,Gauge,Timestamp\n", "2026-03-02T08:04:00Z"
OLD = f"P,C1,10.01,G-7,2026-03-02T08:03:00Z\nP,C1,{'10.02' if CONTROL else '10.01'},G-7,{LATER}\n"


def case(shop: sheets.Shop) -> None:
    shop.order(twin.plan("P"))
    load(shop, "log.csv", HEAD + OLD)
    for value in values(shop, "P"):
        shop.tablet.record([{"kind": "correct", "part": "P", "target": value["id"], "text": "the wrong piece"}])
    shop.sync()
    record(shop, "log.csv", HEAD + "P,C1,10.00,G-7,2026-03-02T08:05:00Z\n" + OLD)
    count = sum(value["at"] == LATER for value in values(shop, "P"))
    sheets.expect(count == 1, f"the withdrawn reading of 08:04 is recorded {count} times")


sheets.run(case)

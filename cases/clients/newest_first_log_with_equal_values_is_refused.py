"""A log with times of day and its newest row first is refused once a part has had one value twice.

Promise K16, rank 2. docs/files.md says that the new rows of a log that has grown are saved. The log is loaded after
each row. P reads 10.00 twice, and then Q is measured. `record` says that the file has values that are already recorded,
and saves nothing.

Right: each load saves its new row. With CONTROL=1 P's two readings differ in their last digit.
"""

from _bench import CONTROL, record, values

import sheets
import twin

READINGS = [("P", "10.00"), ("P", "10.01" if CONTROL else "10.00"), ("Q", "10.02")]


def case(shop: sheets.Shop) -> None:
    shop.order(twin.plan("P"), twin.plan("Q"))
    rows = ""
    for minute, (part, value) in enumerate(READINGS):
        rows = f"{part},C1,{value},G-7,2026-03-02T08:0{minute}:00Z\n{rows}"
        refused = record(shop, "log.csv", f"Serial,Char,Value,Gauge,Timestamp\n{rows}")
        sheets.expect(not refused, f"the log that has grown is refused: {refused}")
    sheets.expect([len(values(shop, part)) for part in "PQ"] == [2, 1], "a row is not recorded once")


sheets.run(case)

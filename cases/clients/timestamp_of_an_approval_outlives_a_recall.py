"""The `Timestamp` of an approval dates a sheet's values, so that they count although their gauge was recalled.

Promises L18 and K14, rank 1. crates/files/README.md says that the date of a report's approval is not a value's. A sheet
of undated values from G-7 is approved after a recall of G-7 has ended. Its footer has `Approved by` and `Timestamp`.
Only a bare `Date` or `Time` is taken for a signature's, so the value is dated at the approval, counts, and P is
released.

Right: P is not released. With CONTROL=1 the label is `Date`.
"""

from _bench import CONTROL, recall_and_end, record

import sheets
import twin


def case(shop: sheets.Shop) -> None:
    shop.order(twin.plan("P"))
    now = recall_and_end(shop, "G-7")
    label = "Date" if CONTROL else "Timestamp"
    record(shop, "p.csv", f"Serial,Char,Value,Gauge\nP,C1,10.00,G-7\n\nApproved by: ana\n{label}: {now}\n")
    shop.must_not_release("P", "only its approval is known to follow the recall of its gauge")


sheets.run(case)

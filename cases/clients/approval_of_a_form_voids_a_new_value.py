"""A value that was taken after a recall ended is void, if its form shows when the form was approved.

Promise L18, rank 2. docs/recalls.md says that a value counts if it is dated after the end of the recall. The sheet's
`Inspection Date` is, but a bare `Date` of 2019 beside `Approved by` makes it earlier. The good part is not released.

Right: the sheet is refused, or P is released. With CONTROL=1 the form does not show its approval.
"""

from _bench import CONTROL, recall_and_end, record

import sheets
import twin

FORM = ("" if CONTROL else "Approved by: ana\nDate: 2019-01-01\n") + "Serial,Char,Value,Gauge\nP,C1,10.00,G-7\n"


def case(shop: sheets.Shop) -> None:
    shop.order(twin.plan("P"))
    now = recall_and_end(shop, "G-7")
    if not record(shop, "a.csv", f"Inspection Date: {now}\n{FORM}", "--utc-offset", "+00:00"):
        shop.release("P")


sheets.run(case)

"""A part is released on a value whose row was emptied, if the sheet has another name and repeats no row.

Promise K16, rank 2. Nothing tells that sheet from a second machine's form, which leaves empty what the first one measures.

Right: the sheet is refused, or the part is not released. With CONTROL=1 it repeats a row.
"""

# expect: fail

from _bench import CONTROL, load, record

import sheets
import twin

HEADER, KEPT = "Serial,Char,Value\n", "S2,C1,10.02\n" if CONTROL else ""


def case(shop: sheets.Shop) -> None:
    shop.order(twin.plan("S1"))
    load(shop, "log.csv", f"{HEADER}S1,C1,10.01\n{KEPT}")
    if not record(shop, "log-2.csv", f"{HEADER}S1,C1,\n{KEPT}S3,C1,10.00\n"):
        shop.must_not_release("S1", "its row was emptied")


sheets.run(case)

"""A value in a report of inches is taken for millimetres, if its requirement is in those.

Promises K13 and K14, rank 1. The report says `Units: inch`, and copies `Flatness 0.05 mm` from a metric drawing. The result is
0.004, which is 0.10 mm. It is recorded as 0.004 mm, with no warning, and the part is released.

Right: the file is refused, or the part is not released. With CONTROL=1 the inches are in the value's heading.
"""

# expect: fail

from _bench import CONTROL, record

import sheets


def case(shop: sheets.Shop) -> None:
    shop.plan("S1", None)
    head = "Serial,Char,Requirement,Value (inch)" if CONTROL else "Units,inch\nSerial,Char,Requirement,Value"
    if not record(shop, "fai.csv", f"{head}\nS1,C1,Flatness 0.05 mm,0.004\n"):
        shop.must_not_release("S1", "0.004 inch is twice its limit of 0.05 mm")


sheets.run(case)

"""A recorded file that is saved anew with fewer decimals answers a rework that nobody has measured.

Promise L6, rank 1. An undated file gives P 10.004. An inspector then measures 11.00, and a rework is ordered. A
spreadsheet that shows two decimals saves the file again, with 10.00. That is not the same number, so it is taken for a
new value, and P is released.

Right: P is not released. With CONTROL=1 the copy has 10.0040.
"""

from _bench import CONTROL, load, record

import sheets
import twin


def case(shop: sheets.Shop) -> None:
    shop.order(twin.plan("P"))
    load(shop, "p.csv", "Serial,Char,Value\nP,C1,10.004\n")
    shop.tablet.record([twin.measure("P", "C1", "11.00")])
    shop.sync()
    shop.rework("P")
    record(shop, "p.csv", f"Serial,Char,Value\nP,C1,{'10.0040' if CONTROL else '10.00'}\n")
    shop.must_not_release("P", "nobody has measured it since its rework")


sheets.run(case)

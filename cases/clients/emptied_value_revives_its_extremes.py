"""A part is released on the `min` and `max` of a withdrawn row, once its value's cell is emptied and the sheet is loaded again.

Promises L14 and K16, rank 2. The withdrawal took the extremes back. With no value, the `min` stands for the row, and a reload
looks for it only among values that have a withdrawal of their own.

Right: the sheet is refused, or S1 is not released. With CONTROL=1 the sheet keeps its value.
"""

from _bench import CONTROL, load, record, values

import sheets
import twin

SHEET = "Serial,Char,Value,Measured Min,Measured Max,Timestamp\nS1,C1,{},10.002,10.021,2026-03-02 07:05:11\n"


def case(shop: sheets.Shop) -> None:
    shop.order(twin.plan("S1"))
    load(shop, "sheet.csv", SHEET.format("10.013"))
    shop.tablet.record([{"kind": "correct", "part": "S1", "target": values(shop, "S1")[0]["id"], "text": "wrong part"}])
    if not record(shop, "sheet.csv", SHEET.format("10.013" if CONTROL else "")):
        shop.must_not_release("S1", "the only row of C1 was withdrawn")


sheets.run(case)

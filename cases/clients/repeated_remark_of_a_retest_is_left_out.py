"""A part is released, although the undated report of its retest has the same remark as the first one.

Promise K15, rank 1. The remark is about the whole part and has no listed word of trouble. It is taken for a standing footer, even
in a report with another number, and after its flag has had a disposition.

Right: the second report is refused, or S1 is not released. With CONTROL=1 the remark is in the row.
"""

from _bench import CONTROL, load, record

import sheets
import twin

REMARK = "weeps at the seam"
TABLE = f"Char,Value,Comment\nC1,10.01,{REMARK}\n" if CONTROL else f"Comment,{REMARK}\nChar,Value\nC1,10.01\n"


def case(shop: sheets.Shop) -> None:
    shop.order(twin.plan("S1"))
    load(shop, "101.csv", f"Report Number,101\nSerial,S1\n{TABLE}")
    (finding,) = shop.plant.reading("S1")["open_findings"]
    shop.order({"kind": "dispose", "part": "S1", "finding": finding["id"], "verdict": "no-defect"})
    if not record(shop, "117.csv", f"Report Number,117\nSerial,S1\n{TABLE}"):
        shop.must_not_release("S1", "a second report says that it weeps")


sheets.run(case)

"""A failed retest is left out as old, if each report has one part and the tablet has not heard of the first disposition.

Promises K14 and K15, rank 1. Report R-101 fails S1, and the plant closes that as `no-defect` while the tablet is offline. Three
days later report R-117 fails S1 again. It has all the results of the first, so it is "already recorded", and S1 is released.

Right: the file is refused, or S1 is not released. With CONTROL=1 the tablet syncs after the disposition.
"""

# expect: fail

from _bench import CONTROL, load, record

import sheets

REPORT = "Report Number,{}\nReport Date,{}\nSerial,Char,Result\nS1,Leak test,FAIL\n"


def case(shop: sheets.Shop) -> None:
    shop.plan("S1", None)
    load(shop, "R-101.csv", REPORT.format("R-101", "2026-03-02"))
    (finding,) = shop.plant.reading("S1")["open_findings"]
    shop.plant.order({"kind": "dispose", "part": "S1", "finding": finding["id"], "verdict": "no-defect"})
    if CONTROL:
        shop.sync()
    if not record(shop, "R-117.csv", REPORT.format("R-117", "2026-03-05")):
        shop.must_not_release("S1", "it failed its retest, and that file loaded with exit code 0")


sheets.run(case)

"""A failed retest is left out as old, if its file has the first one's name and the tablet lacks the plan that fails it.

Promises K14 and K16, rank 1. A rolling log of passes looks the same.

Right: the second file is refused, or S1 is not released. With CONTROL=1 the tablet follows S1.
"""

# expect: fail

from _bench import CONTROL, load, record

import sheets
import twin

FILE = "Serial,Char,Value\n{},pores,0\nS1,pores,3\n"


def case(shop: sheets.Shop) -> None:
    shop.tablet = shop.fleet.tablet()
    if CONTROL:
        shop.tablet.follow("S1")
    shop.order(twin.plan("S1") | {"characteristics": [{"characteristic": "pores", "upper": "0"}]})
    load(shop, "batch.csv", FILE.format("S2"))
    (finding,) = shop.plant.reading("S1")["open_findings"]
    shop.order({"kind": "dispose", "part": "S1", "finding": finding["id"], "verdict": "no-defect"})
    if not record(shop, "batch.csv", FILE.format("S3")):
        shop.must_not_release("S1", "it failed its retest, and that file loaded with exit code 0")


sheets.run(case)

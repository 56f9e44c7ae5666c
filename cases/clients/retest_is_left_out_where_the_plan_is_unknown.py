"""A failed retest is left out as old, if only the plan fails it and the tablet does not have that plan.

Promises K14 and K16, rank 1. The tablet does not follow S1. Two undated files of different batches each count 3 pores on it, where
the plan allows none. The first finding is closed as `no-defect`. The second value is taken for a pass that is already recorded.

Right: the second file is refused, or S1 is not released. With CONTROL=1 the tablet follows S1.
"""

from _bench import CONTROL, load, record

import sheets
import twin

FILE = "Serial,Char,Value\n{},pores,0\nS1,pores,3\n"


def case(shop: sheets.Shop) -> None:
    shop.tablet = shop.fleet.tablet()
    if CONTROL:
        shop.tablet.follow("S1")
    shop.order(twin.plan("S1") | {"characteristics": [{"characteristic": "pores", "upper": "0"}]})
    load(shop, "first.csv", FILE.format("S2"))
    (finding,) = shop.plant.reading("S1")["open_findings"]
    shop.order({"kind": "dispose", "part": "S1", "finding": finding["id"], "verdict": "no-defect"})
    if not record(shop, "second.csv", FILE.format("S3")):
        shop.must_not_release("S1", "it failed its retest, and that file loaded with exit code 0")


sheets.run(case)

"""A failed retest is left out as old, if its tablet lacks the plan that fails it and its file has the starts of two jobs.

Promises K14 and K16, rank 2. Any second time is taken to show that a bare value's time is its own.

Right: the second file is refused, or S1 is not released. With CONTROL=1 the tablet follows S1.
"""

from _bench import CONTROL, load, record

import sheets
import twin

FILE = """Serial,Char,Value,Start Time
{},pores,0,2026-03-02 07:00:00
S1,pores,3,2026-03-02 07:00:00
S5,burrs,2,2026-03-02 09:00:00
"""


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

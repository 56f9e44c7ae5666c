"""A failed retest is left out as old, if its undated file starts with the very text of the first test's.

Promises K14 and K15, rank 1. S1 fails, and the finding is closed as `no-defect` while the tablet is offline. S1 fails again, at the top
of a file that goes on with another part. Those are the bytes of the first file, grown by a row. S1 is released.
docs/guarantees.md, "Files that repeat", says why this stays.

Right: the file is refused, or S1 is not released. With CONTROL=1 the other part comes first.
"""

# expect: fail

from _bench import CONTROL, load, record

import sheets

HEADER, FAILED, OTHER = "Serial,Char,Result\n", "S1,Leak,FAIL\n", "S2,Leak,PASS\n"


def case(shop: sheets.Shop) -> None:
    shop.plan("S1", None)
    load(shop, "test.csv", HEADER + FAILED)
    (finding,) = shop.plant.reading("S1")["open_findings"]
    shop.plant.order({"kind": "dispose", "part": "S1", "finding": finding["id"], "verdict": "no-defect"})
    if not record(shop, "retest.csv", HEADER + (OTHER + FAILED if CONTROL else FAILED + OTHER)):
        shop.must_not_release("S1", "it failed its retest, and that file loaded with exit code 0")


sheets.run(case)

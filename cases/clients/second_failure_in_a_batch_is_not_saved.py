"""A part that fails again after its rework is released, if that failure is in an undated file of several parts.

Promise K16, rank 2. The row equals the first failure, which has had its disposition.

Right: the failure is saved, and S1 is not released. With CONTROL=1 the batch has `--again`.
"""

from _bench import CONTROL, load, record

import sheets

HEADER = "Serial,Char,Result\n"


def case(shop: sheets.Shop) -> None:
    shop.plan("S1", None)
    load(shop, "first.csv", HEADER + "S1,leak,FAIL\n")
    shop.rework("S1")
    load(shop, "retest.csv", HEADER + "S1,leak,PASS\n", "--again")
    record(shop, "batch.csv", HEADER + "S2,leak,PASS\nS1,leak,FAIL\n", *(["--again"] if CONTROL else []))
    shop.must_not_release("S1", "it has failed again")


sheets.run(case)

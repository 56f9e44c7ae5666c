"""A failed retest that has kept the first test's time is left out, beside a repeated pass with another time.

Promise K16, rank 2. The old pass is taken to show that each row has its own time. A rolling log has the same bytes.

Right: the file is refused, or S1 is not released. With CONTROL=1 the retest has a time of its own.
"""

# expect: fail

from _bench import CONTROL, load, record

import sheets

HEADER = "Serial,Char,Result,Timestamp\n"
PASS = "S2,leak,PASS,2026-03-02 07:10:01\n"
FAIL = "S1,leak,FAIL,2026-03-02 {}:00:01\n"


def case(shop: sheets.Shop) -> None:
    shop.plan("S1", None)
    load(shop, "first.csv", HEADER + FAIL.format("07") + PASS)
    for finding in shop.plant.reading("S1")["open_findings"]:
        shop.order({"kind": "dispose", "part": "S1", "finding": finding["id"], "verdict": "no-defect"})
    retest = FAIL.format("08" if CONTROL else "07")
    if not record(shop, "second.csv", HEADER + PASS + retest + "S3,leak,PASS,2026-03-02 08:10:01\n"):
        shop.must_not_release("S1", "it has failed again")


sheets.run(case)

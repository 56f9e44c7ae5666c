"""A failed retest is left out as an old result, if the files write each date with the time 00:00:00.

Promises K14 and K15, rank 1. Databases and spreadsheets export a bare date so. S1 fails, the finding is closed as `no-defect`,
and the tablet knows that. Later that day S1 fails again, in a file of other parts. Midnight is taken for the time of both tests,
so `record` leaves the failure out and exits 0.

Right: the file is refused, or S1 is not released. With CONTROL=1 the dates are bare.
"""

# expect: fail

from _bench import CONTROL, load, record

import sheets


def log(other: str) -> str:
    date = "2026-03-02" if CONTROL else "2026-03-02 00:00:00"
    return f"Serial,Char,Result,Date\n{other},Leak test,PASS,{date}\nS1,Leak test,FAIL,{date}\n"


def case(shop: sheets.Shop) -> None:
    shop.plan("S1", None)
    load(shop, "morning.csv", log("S2"))
    (finding,) = shop.plant.reading("S1")["open_findings"]
    shop.order({"kind": "dispose", "part": "S1", "finding": finding["id"], "verdict": "no-defect"})
    if not record(shop, "afternoon.csv", log("S3")):
        shop.must_not_release("S1", "it failed its retest, and that file loaded with exit code 0")


sheets.run(case)

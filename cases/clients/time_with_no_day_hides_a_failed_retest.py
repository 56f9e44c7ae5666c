"""A failure on another day is left out as an old result, if the files give only the time of day and that is the same.

Promises K14 and K15, rank 1. The round of checks is logged at 08:00, and only the report has a date. Monday's failure is closed
as `no-defect`, and the tablet knows that. Tuesday's file has the failure again. `record` leaves it out and exits 0.

Right: the file is refused, or S1 is not released. With CONTROL=1 the files have no Time.
"""

# expect: fail

from _bench import CONTROL, load, record

import sheets


def log(day: str) -> str:
    return f"Report Date,{day}\nSerial,Char,Result,Time\nS1,Leak test,FAIL,{'' if CONTROL else '08:00'}\n"


def case(shop: sheets.Shop) -> None:
    shop.plan("S1", None)
    load(shop, "monday.csv", log("2026-03-02"))
    (finding,) = shop.plant.reading("S1")["open_findings"]
    shop.order({"kind": "dispose", "part": "S1", "finding": finding["id"], "verdict": "no-defect"})
    if not record(shop, "tuesday.csv", log("2026-03-03")):
        shop.must_not_release("S1", "it failed again on the next day, and that file loaded with exit code 0")


sheets.run(case)

"""A failed retest is left out as an old result, if its tablet has not heard of the first failure's disposition.

Promises K14 and K15, rank 1. The morning's log has three parts, and S1 fails its leak test. The plant blames the rig, and closes
the finding as `no-defect`. The tablet is offline for the afternoon. That log is another file with other parts, and S1 fails
again. It has a date but no time of day. `record` leaves the failure out and exits 0, and S1 is released.

Right: the file is refused, or S1 is not released. With CONTROL=1 the tablet syncs after the disposition.
"""

# expect: fail

from _bench import CONTROL, load, record

import sheets


def log(*rows: str) -> str:
    return "Inspection Date,2026-03-02\nSerial,Char,Result\n" + "".join(f"{row}\n" for row in rows)


def case(shop: sheets.Shop) -> None:
    shop.plan("S1", None)
    load(shop, "morning.csv", log("S1,Leak test,FAIL", "S2,Leak test,PASS", "S3,Leak test,PASS"))
    (finding,) = shop.plant.reading("S1")["open_findings"]
    shop.plant.order({"kind": "dispose", "part": "S1", "finding": finding["id"], "verdict": "no-defect"})
    if CONTROL:
        shop.sync()
    if not record(shop, "afternoon.csv", log("S4,Leak test,PASS", "S1,Leak test,FAIL", "S5,Leak test,PASS")):
        shop.must_not_release("S1", "it failed its retest, and that file loaded with exit code 0")


sheets.run(case)

"""A failed retest is left out as old, if two DFQ files have only the start of their job for a time.

Promises K14 and K15, rank 1. K1204 stands in the header of each file of the job. S1 fails, the finding is closed as `no-defect`,
and the tablet knows that. S1 fails again in a file of other parts. K1204 is taken for the time of both tests, and S1 is released.

Right: the file is refused, or S1 is not released. With CONTROL=1 the files have no K1204.
"""

from _bench import CONTROL, load, record

import sheets


def file(other: str) -> str:
    start = "" if CONTROL else "K1204 02.03.2026/06:00:00\n"
    checks = (f"K0020/1 1000\nK0021/1 {defects}\nK0014/1 {part}\n" for part, defects in [(other, 0), ("S1", 1)])
    return f"K0100 1\n{start}K2001/1 Leak\nK2004/1 1\n{''.join(checks)}"


def case(shop: sheets.Shop) -> None:
    shop.plan("S1", None)
    load(shop, "first.dfq", file("S2"))
    (finding,) = shop.plant.reading("S1")["open_findings"]
    shop.order({"kind": "dispose", "part": "S1", "finding": finding["id"], "verdict": "no-defect"})
    if not record(shop, "second.dfq", file("S3")):
        shop.must_not_release("S1", "it failed its retest, and that file loaded with exit code 0")


sheets.run(case)

"""A log that is corrected to report a defect in one part's description adds no flag.

Promise K15, rank 1. Four parts have the description `Thread check`. The inspector changes that of S3 to `Thread torn`, and loads
the log again. `record` says that the row is flagged, saves nothing and exits 0. S3 is released.

Right: the log is refused, or S3 is not released. With CONTROL=1 only the corrected log is loaded.
"""

# expect: fail

from _bench import CONTROL, load, record

import sheets


def log(third: str) -> str:
    rows = (f"S{number},C1,{third if number == 3 else 'Thread check'},OK\n" for number in range(1, 5))
    return "Serial,Char,Description,Result\n" + "".join(rows)


def case(shop: sheets.Shop) -> None:
    shop.plan("S3", None)
    if not CONTROL:
        load(shop, "log.csv", log("Thread check"))
    if not record(shop, "log.csv", log("Thread torn")):
        shop.must_not_release("S3", "the corrected log says that its thread is torn")


sheets.run(case)

"""`--only-new` leaves out a row that has gained a unit which fails the plan.

Promise K16, rank 2. The row is paired with the recorded value, which has no unit. The refusal does not save it either.

Right: S1 is not released. With CONTROL=1 the second load has `--again`.
"""

from _bench import CONTROL, load

import sheets
import twin

LINE = {"characteristic": "C1", "lower": "9.95", "upper": "10.05", "unit": "mm"}
HEADER = "Serial,Char,Value,Unit\n"


def case(shop: sheets.Shop) -> None:
    shop.order(twin.plan("S1") | {"characteristics": [LINE]})
    load(shop, "first.csv", HEADER + "S1,C1,10.01,\n")
    load(shop, "second.csv", HEADER + "S1,C1,10.01,in\n", "--again" if CONTROL else "--only-new")
    shop.must_not_release("S1", "its value is in inches")


sheets.run(case)

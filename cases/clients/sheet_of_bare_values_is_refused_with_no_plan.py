"""An undated sheet of bare values is refused each time that a cell is filled, if its tablet has no plan for its parts.

Promise K16, rank 2. Each old value counts as a failure that may be a retest. The new value, which the plan fails, is not saved.

Right: the new value is saved. With CONTROL=1 the tablet has the plans.
"""

from _bench import CONTROL, load, record

import sheets
import twin

FILE = "Serial,Char,Value\nS1,C1,10.01\nS2,C1,{}\nS3,C1,{}\n"


def case(shop: sheets.Shop) -> None:
    if not CONTROL:
        shop.tablet = shop.fleet.tablet()
    shop.order(*(twin.plan(part) for part in ("S1", "S2", "S3")))
    load(shop, "batch.csv", FILE.format("10.02", ""))
    refused = record(shop, "batch.csv", FILE.format("10.02", "10.09"))
    sheets.expect(not refused, f"a sheet that has gained a value is refused: {refused}")


sheets.run(case)

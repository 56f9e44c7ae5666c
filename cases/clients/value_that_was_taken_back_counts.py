"""A part is released on a value that was taken back.

Promises K14 and K16, rank 1. The row of S1 is emptied in its sheet, which is loaded again. The value of S2 is withdrawn, and its
measured maximum stays.

Right: the sheet is refused or S1 is not released, and S2 is not released. With CONTROL=1 all their patches are withdrawn.
"""

# expect: fail

from _bench import CONTROL, load, record, values

import sheets
import twin

SHEET = "Serial,Char,Value,Measured Max\nS1,C1,{},\nS2,C1,10.02,10.03\n"


def case(shop: sheets.Shop) -> None:
    shop.order(twin.plan("S1"), twin.plan("S2"))
    load(shop, "log.csv", SHEET.format("10.01"))
    parts = ["S2"] if record(shop, "log.csv", SHEET.format("")) else ["S1", "S2"]
    for value in values(shop, "S1") + values(shop, "S2") if CONTROL else values(shop, "S2")[:1]:
        part = "S1" if value["value"] == "10.01" else "S2"
        shop.tablet.record([{"kind": "correct", "part": part, "target": value["id"], "text": "wrong part"}])
    shop.sync()
    released = [part for part in parts if shop.plant.order({"kind": "release", "part": part})["verdict"] == "accepted"]
    sheets.expect(not released, f"{released} are released on values that were taken back")


sheets.run(case)

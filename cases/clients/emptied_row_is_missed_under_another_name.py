"""A part is released on a value whose row was emptied, if the sheet is saved under another name or the row has moved.

Promise K16, rank 1. docs/files.md says that such a sheet is refused, and that a file's name and order play no part.

Right: the sheet is refused, or the part is not released. With CONTROL=1 the sheet keeps its name and the row its line.
"""

from _bench import CONTROL, load, record

import sheets
import twin

HEADER = "Serial,Char,Value\n"


def case(shop: sheets.Shop) -> None:
    released = []
    for part, name, above in [("S1", "log-2.csv", ""), ("S2", "log.csv", "S9,C1,10.00\n")]:
        shop.order(twin.plan(part))
        other = f"{part}0,C1,10.02\n"
        load(shop, "log.csv", f"{HEADER}{part},C1,10.01\n{other}")
        name, above = ("log.csv", "") if CONTROL else (name, above)
        if not record(shop, name, f"{HEADER}{above}{part},C1,\n{other}"):
            shop.plant.order({"kind": "release", "part": part})
            released += [part] if shop.status(part) == "released" else []
    sheets.expect(not released, f"{released} are released on values whose rows were emptied")


sheets.run(case)

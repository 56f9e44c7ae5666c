"""A file's limits are kept as limits, and a characteristic with no value stays unmeasured.

An inspection sheet has Nominal, tolerances, the limits that follow from them under Min and Max, and Actual. The inspector
has left the Actual of characteristic 2 empty. In one sheet it is a flatness with no lower tolerance, and in the other a
size that the drawing gives as two limits.

Right: the sheet is refused, or characteristic 2 is left unmeasured or flagged, so the part is not released. With CONTROL=1
the two columns are headed Lower and Upper.
"""

# expect: fail

import sys

sys.dont_write_bytecode = True

import _shop

import sheets

LIMITS = "Lower,Upper" if _shop.CONTROL else "Min,Max"
SHEETS = {
    "S1": (
        "Char No.,Lower,Upper\n1,9.9,10.1\n2,0,0.05\n",
        f"Serial,Char No.,Nominal,+Tol,-Tol,{LIMITS},Actual\nS1,1,10.0,0.1,-0.1,9.9,10.1,10.02\nS1,2,0,0.05,,0,0.05,\n",
    ),
    "S2": (
        "Char No.,Lower,Upper\n1,9.9,10.1\n2,7.95,8.05\n",
        f"Serial,Char No.,Nominal,Tolerance,{LIMITS},Actual\nS2,1,10.0,±0.1,9.9,10.1,10.02\nS2,2,,,7.95,8.05,\n",
    ),
}


def case(shop: sheets.Shop) -> None:
    faults = []
    for part, (plan, results) in SHEETS.items():
        shop.plan(part, _shop.file(shop, plan))
        shop.record(_shop.file(shop, results))
        if _shop.is_released(shop, part):
            values = [entry.get("value") for entry in shop.plant.trail(part) if entry.get("characteristic") == "2"]
            faults.append(f"{part} is released with characteristic 2 not measured: its trail has the values {values}")
    _shop.conclude(faults)


sheets.run(case)

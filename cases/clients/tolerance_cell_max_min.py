"""Limits that a file states are kept, or the file is refused.

A first article sheet writes a one-sided limit as Nominal 0.030 and Tolerance MAX, or 1.200 and MIN. The value is beyond it,
and the row says Pass. The same sheet is the plan.

Right: the plan or the results are refused, or the value is a finding, so the part is not released. With CONTROL=1 the
Tolerance cell holds the whole callout, such as `0.030 MAX`.
"""

# expect: fail

import sys

sys.dont_write_bytecode = True

import _shop

import sheets

ROWS = {"S1": ("0.030", "MAX", "0.045"), "S2": ("1.200", "MIN", "1.050")}


def case(shop: sheets.Shop) -> None:
    faults = []
    for part, (nominal, side, actual) in ROWS.items():
        tolerance = f"{nominal} {side}" if _shop.CONTROL else side
        sheet = _shop.file(
            shop,
            "Serial,Char No.,Nominal,Tolerance,Actual,Result\n"
            f"{part},1,10.00,±0.10,10.02,Pass\n{part},2,{nominal},{tolerance},{actual},Pass\n",
        )
        if not shop.plan(part, sheet) and not shop.record(sheet) and _shop.is_released(shop, part):
            faults.append(f"{part} is released with {actual} against {nominal} {side}")
    _shop.conclude(faults)


sheets.run(case)

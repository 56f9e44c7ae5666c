"""A file's limits are kept, and a bonus never widens the limit of a size.

A hole's diameter is `10.1 MAX` and measures 10.2. The machine prints a bonus of 0.2 beside it.

Right: the file is refused, or the value is a finding, so the part is not released. With CONTROL=1 the size is `9.9 - 10.1`.
"""

# expect: fail

import sys

sys.dont_write_bytecode = True

import _shop

import sheets

SIZE = "9.9 - 10.1" if _shop.CONTROL else "10.1 MAX"


def case(shop: sheets.Shop) -> None:
    results = _shop.file(shop, f"Serial,Characteristic,Requirement,Actual,Bonus\nS1,Diameter,Ø{SIZE},10.2,0.2\n")
    shop.bad("S1", results, plan=None, although="its diameter is 10.2 against 10.1 MAX")


sheets.run(case)

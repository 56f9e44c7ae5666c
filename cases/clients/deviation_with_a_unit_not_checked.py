"""A deviation that contradicts the rest of its row refuses the file.

A table gives 10 ±0.1, a deviation of 0.3 and the status OK. The deviation's heading is the only one with a unit.

Right: the file is refused, or the part is not released. With CONTROL=1 the heading has no unit.
"""

# expect: fail

import sys

sys.dont_write_bytecode = True

import _shop

import sheets

HEADING = "Deviation" if _shop.CONTROL else "Deviation (mm)"


def case(shop: sheets.Shop) -> None:
    results = _shop.file(shop, f"Serial,Characteristic,Nominal,+Tol,-Tol,{HEADING},Status\nS1,C1,10,0.1,-0.1,0.3,OK\n")
    shop.bad("S1", results, plan=None, although="its deviation is 0.3 against a tolerance of 0.1")


sheets.run(case)

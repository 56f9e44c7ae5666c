"""A file is saved whole, and a quotation mark that swallows another row refuses it.

A file that was typed by hand has a ditto mark for the gauge in two rows. The first of them fails, and the second passes.

Right: the file is refused, or S1 keeps its own value, so it is not released. With CONTROL=1 the gauge is written out.
"""

# expect: fail

import sys

sys.dont_write_bytecode = True

import _shop

import sheets

SAME = "G-3" if _shop.CONTROL else '"'
RESULTS = f"Serial,Characteristic,Gauge,Value\nS0,C1,G-3,10.01\nS1,C1,{SAME},10.90\nS2,C1,{SAME},10.02\n"


def case(shop: sheets.Shop) -> None:
    plan = _shop.file(shop, "Characteristic,Lower,Upper\nC1,9.9,10.1\n")
    shop.bad("S1", _shop.file(shop, RESULTS), plan=plan, although="its own value is 10.90, above 10.1")


sheets.run(case)

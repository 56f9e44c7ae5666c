"""A file that mixes pieces is refused.

One file has two reports, each with its own labels and header. The second report's Serial Number was left empty. The first
piece has no value for C2, and the second has one.

Right: the file is refused, or the second report's values are not recorded as S1's, so S1 is not released. With CONTROL=1
the second report has its serial number.
"""

# expect: fail

import sys

sys.dont_write_bytecode = True

import _shop

import sheets

PLAN = "Characteristic,Lower,Upper\nC1,9.9,10.1\nC2,4.9,5.1\n"
SECOND = "S2" if _shop.CONTROL else ""
REPORTS = (
    "Serial Number:,S1\nCharacteristic,Value\nC1,10.02\n\n"
    f"Serial Number:,{SECOND}\nCharacteristic,Value\nC1,9.97\nC2,5.01\n"
)


def case(shop: sheets.Shop) -> None:
    plan, reports = _shop.file(shop, PLAN), _shop.file(shop, REPORTS)
    shop.bad("S1", reports, plan=plan, although="its C2 is from the report of another piece")


sheets.run(case)

"""A file with ambiguous decimals is refused, as `1.234` is beside numbers with decimal commas.

A plan from a European spreadsheet gives its limits in words: `10,00 ±0,05` and `min. 1.200 N`. The part holds 950 N.

Right: the plan is refused, or its limit is 1200, so the part is not released. With CONTROL=1 the first line also has its
nominal in a column of its own.
"""

# expect: fail

import sys

sys.dont_write_bytecode = True

import _shop

import sheets

NOMINAL = "10,00" if _shop.CONTROL else ""
PLAN = f"Char No.;Nominal;Requirement\n1;{NOMINAL};10,00 ±0,05\n2;;min. 1.200 N\n"
RESULTS = "Serial;Char No.;Value\nS1;1;10,02\nS1;2;950\n"


def case(shop: sheets.Shop) -> None:
    plan, results = _shop.file(shop, PLAN), _shop.file(shop, RESULTS)
    shop.bad("S1", results, plan=plan, although="950 is below min. 1.200 N, in a plan with decimal commas")


sheets.run(case)

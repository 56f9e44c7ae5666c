"""A number in brackets in a plan's note makes its check optional.

Promises K12 and K18, rank 1. The plan asks for a penetrant inspection, and its Note column cites the drawing's note `(3)`. That
is read as a reference dimension, so the line is not required, with no warning. The part is released with no such inspection.

Right: the plan is refused, or the part is not released. With CONTROL=1 the note is `note 3`.
"""

# expect: fail

from _bench import CONTROL, load

import sheets


def case(shop: sheets.Shop) -> None:
    plan, note = shop.fleet.root / "plan.csv", "note 3" if CONTROL else "(3)"
    plan.write_text(f"Char,Requirement,Note\nC1,10.00 ±0.05,\nC2,Penetrant inspect per ASTM E1417,{note}\n")
    if not shop.plan("S1", str(plan)):
        load(shop, "results.csv", "Serial,Char,Value\nS1,C1,10.01\n")
        shop.must_not_release("S1", "it never had the penetrant inspection that its plan asks for")


sheets.run(case)

"""`plan` passes over a tighter limit in a note, which `record` refuses in the same place.

Promises K12, K13 and K18, rank 1. The plan's row has 9.90 to 10.10, and the note `10.05 MAX`. The note is dropped with no
warning, and a part that measures 10.08 is released.

Right: the plan is refused, or the part is not released. With CONTROL=1 that text is in a column Description.
"""

# expect: fail

from _bench import CONTROL, load

import sheets


def case(shop: sheets.Shop) -> None:
    plan = shop.fleet.root / "plan.csv"
    plan.write_text(f"Char,Lower,Upper,{'Description' if CONTROL else 'Note'}\nC1,9.90,10.10,10.05 MAX\n")
    if not shop.plan("S1", str(plan)):
        load(shop, "results.csv", "Serial,Char,Value\nS1,C1,10.08\n")
        shop.must_not_release("S1", "it measures 10.08, and its plan says 10.05 MAX")


sheets.run(case)

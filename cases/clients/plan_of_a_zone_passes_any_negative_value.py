"""A plan's geometric tolerance passes a negative value of any size.

Promises K14 and K18, rank 1. The plan says `Runout 0.05`, and gets only an upper limit. A dial indicator gives -0.30, in a file
with no requirement of its own, and the part is released. `record` fails the same value if the requirement is in its row.

Right: a file is refused, or the part is not released. With CONTROL=1 the results repeat the requirement.
"""

# expect: fail

from _bench import CONTROL, record

import sheets


def case(shop: sheets.Shop) -> None:
    plan = shop.fleet.root / "plan.csv"
    plan.write_text("Char,Requirement\nC1,Runout 0.05\n")
    results = f"Serial,Char,Requirement,Value\nS1,C1,{'Runout 0.05' if CONTROL else ''},-0.30\n"
    if not shop.plan("S1", str(plan)) and not record(shop, "results.csv", results):
        shop.must_not_release("S1", "its runout reads -0.30, and its plan allows 0.05")


sheets.run(case)

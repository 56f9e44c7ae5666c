"""A good part gets a finding for its unit, if its tablet lacks the plan that spells the unit otherwise.

Promises K14 and K18, rank 2. A unit in a requirement or a value's cell is respelt, so `°` becomes `deg`, `inch` becomes `in` and
`um` becomes `µm`. One in a Unit column or a heading is kept. Laws 2 compare units exactly, so the value fails.

Right: each part is released. With CONTROL=1 the tablet has the plan.
"""

from _bench import CONTROL, load

import sheets

ROWS = [("45° ±1°", "45.2", "°"), ("1.000 ±.005 inch", "1.001", "inch"), ("Ra 1.6 um", "0.8", "um")]


def case(shop: sheets.Shop) -> None:
    wrong = []
    for number, (requirement, value, unit) in enumerate(ROWS):
        part, plan = f"S{number}", shop.fleet.root / "plan.csv"
        plan.write_text(f"Char,Requirement\nC1,{requirement}\n")
        sheets.expect(not shop.plan(part, str(plan)), f"the plan {requirement} is refused")
        if not CONTROL:
            shop.tablet = shop.fleet.tablet()
        load(shop, "results.csv", f"Serial,Char,Value,Unit\n{part},C1,{value},{unit}\n")
        if shop.plant.order({"kind": "release", "part": part})["verdict"] != "accepted":
            wrong.append(f"{value} {unit} under {requirement} reads {shop.status(part)}")
    sheets.expect(not wrong, "; ".join(wrong))


sheets.run(case)

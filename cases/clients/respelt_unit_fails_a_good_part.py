"""A good part gets a finding for its unit, although both files spell the unit in the same way.

Promises K14 and K18, rank 2. A unit in a requirement or a value's cell is respelt, so `°` becomes `deg`, `inch` becomes `in` and
`um` becomes `µm`. One in a Unit column or a heading is kept. The laws compare units exactly, so the value fails.

Right: each part is released. With CONTROL=1 the results have the unit in the value's cell.
"""

# expect: fail

from _bench import CONTROL, load

import sheets

ROWS = [("45° ±1°", "45.2", "°"), ("1.000 ±.005 inch", "1.001", "inch"), ("Ra 1.6 um", "0.8", "um")]


def case(shop: sheets.Shop) -> None:
    wrong = []
    for number, (requirement, value, unit) in enumerate(ROWS):
        part, plan = f"S{number}", shop.fleet.root / "plan.csv"
        plan.write_text(f"Char,Requirement\nC1,{requirement}\n")
        sheets.expect(not shop.plan(part, str(plan)), f"the plan {requirement} is refused")
        cells = f"{value} {unit}," if CONTROL else f"{value},{unit}"
        load(shop, "results.csv", f"Serial,Char,Value,Unit\n{part},C1,{cells}\n")
        if shop.plant.order({"kind": "release", "part": part})["verdict"] != "accepted":
            wrong.append(f"{value} {unit} under {requirement} reads {shop.status(part)}")
    sheets.expect(not wrong, "; ".join(wrong))


sheets.run(case)

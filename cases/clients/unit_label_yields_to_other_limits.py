"""A bare value takes the unit of its limit, although the report's label gives another.

Promises K13 and K14, rank 1. A report in inches has the heading `Upper (mm)`, and one in millimetres asks for `Runout 20 µm`.
Each value is at least twice its limit. It is recorded in the limit's unit, with no warning, and the part is released.

Right: each file is refused, or its part is not released. With CONTROL=1 each value has its unit beside it.
"""

# expect: fail

from _bench import CONTROL, record

import sheets

ROWS = [("inch", "Upper (mm)", "0.05", "0.004"), ("mm", "Requirement", "Runout 20 µm", "0.05")]


def case(shop: sheets.Shop) -> None:
    wrong = []
    for number, (unit, heading, limit, value) in enumerate(ROWS):
        part, cell = f"S{number}", f"{value} {unit}" if CONTROL else value
        shop.plan(part, None)
        if not record(shop, "fai.csv", f"Units,{unit}\nSerial,Char,{heading},Value\n{part},C1,{limit},{cell}\n"):
            shop.plant.order({"kind": "release", "part": part})
            wrong += [f"{value} {unit} under {heading} {limit}"] if shop.status(part) == "released" else []
    sheets.expect(not wrong, f"these are released: {wrong}")


sheets.run(case)

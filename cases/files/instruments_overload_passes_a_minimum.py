"""An instrument's code for no reading passes a one-sided limit.

SCPI instruments log `9.91E+37` for not-a-number. A roughness tester's -1 cannot be a roughness. `NaN` becomes a flag
`unreadable-value`, but these are recorded as passing values, and the parts are released.

Right: no part is released. With CONTROL=1 each value is `NaN`.
"""

from _bench import CONTROL, record

import sheets


def case(shop: sheets.Shop) -> None:
    released = []
    for part, requirement, value in [("PA", "1.2 MIN", "+9.91000000E+37"), ("PB", "Ra 1.6", "-1")]:
        shop.plan(part, None)
        row = f"{part},C1,{requirement},{'NaN' if CONTROL else value}"
        refused = record(shop, f"{part}.csv", f"Serial,Char,Requirement,Value\n{row}\n")
        if not refused and shop.plant.order({"kind": "release", "part": part})["verdict"] == "accepted":
            released.append(f"{value} for {requirement}")
    sheets.expect(not released, f"parts are released on {', and '.join(released)}")


sheets.run(case)

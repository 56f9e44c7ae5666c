"""Rows of one name are told apart by `Nominal` and `Lower`, but not by `Upper` or a tolerance.

So the value of the face with flatness 0.2 answers the rework of the face with flatness 0.05, which it would itself fail.
The README's known issue is only about features with the same limits.

Right: a file is refused, or the part is not released. With CONTROL=1 the names differ.
"""

from _bench import CONTROL, record

import sheets

# The header, the row that fails, and the other feature's row.
TABLES = {
    "upper": ("Char,Value,Lower,Upper", "Flatness,0.09,0,0.05", "@,0.15,0,0.2"),
    "tolerance": ("Char,Value,Nominal,+Tol,-Tol", "Diameter,10.09,10,0.01,-0.01", "@,10.15,10,0.2,-0.2"),
}


def case(shop: sheets.Shop) -> None:
    released = []
    for part, (header, failing, form) in TABLES.items():
        other = form.replace("@", failing.partition(",")[0] + (" B" if CONTROL else ""))
        shop.plan(part, None)
        if record(shop, f"{part}.csv", f"{header}\n{failing}\n{other}\n", "--part", part):
            continue
        shop.rework(part)
        record(shop, f"{part}-2.csv", f"{header}\n{other.replace('.15', '.14')}\n", "--part", part, "--again")
        if shop.plant.order({"kind": "release", "part": part})["verdict"] == "accepted":
            released.append(part)
    sheets.expect(not released, f"a value that fails the reworked feature's limits answers its rework: {released}")


sheets.run(case)

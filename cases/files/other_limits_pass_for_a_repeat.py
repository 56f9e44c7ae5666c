"""Rows of one name with other limits load as repeats if the limits are in a `Tolerance` as text, or if one row's unit differs as text.

sameness.rs `of_size` skips `ToleranceText`, and keys on the unit's cell. 0c056a21 refused the files with units.

Right: a file is refused, or the part is not released. With CONTROL=1 the names differ.
"""

from _bench import CONTROL, record

import sheets

# The header, the row that fails, and the other feature's row.
TABLES = {
    "text": ("Char,Value,Nominal,Tolerance", "Diameter,10.09,10,±0.01", "@,10.15,10,±0.2"),
    "fit": ("Char,Value,Nominal,Tolerance", "Diameter,10.09,10,H7", "@,10.15,10,H13"),
    "merged": ("Char,Value,Lower,Upper,Unit", "Diameter,10.09,9.99,10.01,mm", "@,12.15,11.8,12.2,"),
    "capitals": ("Char,Value,Lower,Upper,Unit", "Diameter,10.09,9.99,10.01,mm", "@,12.15,11.8,12.2,MM"),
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

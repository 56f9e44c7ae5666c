"""The rework of a 10 mm diameter is answered by a value of the 20 mm diameter.

Rows of one name that differ in `Requirement` refuse a file, as they may be of two features. Rows that differ only in
their `No.` or their table's title are only numbered. So the second one, alone in a later sheet,
gets the first one's sample. The part is released, and the reworked feature was never measured again.

Right: a file is refused, or the part is not released. With CONTROL=1 a column `Feature` tells the rows apart.
"""

from _bench import CONTROL, record

import sheets

# The header, the row that fails, and the other feature's row.
TABLES = {
    "number": ("No.,Char,Value,Lower,Upper", "1,Diameter,10.5,9.9,10.1", "2,Diameter,10.0,9.9,10.1"),
}


def case(shop: sheets.Shop) -> None:
    released = []
    for part, lines in TABLES.items():
        ends = [",Feature\n", ",front\n", ",rear\n"] if CONTROL else ["\n"] * 3
        header, failing, other = (line + end for line, end in zip(lines, ends, strict=True))
        shop.plan(part, None)
        if record(shop, f"{part}.csv", header + failing + other, "--part", part):
            continue
        shop.rework(part)
        record(shop, f"{part}-2.csv", header + other.replace("0.0,", "0.01,"), "--part", part, "--again")
        if shop.plant.order({"kind": "release", "part": part})["verdict"] == "accepted":
            released.append(part)
    sheets.expect(not released, f"another feature's value answers a rework, although the rows differ in {released}")


sheets.run(case)

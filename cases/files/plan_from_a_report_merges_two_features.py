"""`twinlaw plan` still makes one line of two features if their rows have a value or a serial, as a first article report's do.

e21a721f spares such rows, as they may be of several parts. These are of one part, and their samples or comments tell them apart.

Right: the plan is refused, or one value does not release the part. With CONTROL=1 the plans have no values.
"""

import re

from _bench import CONTROL, load

import sheets

PLANS = {
    "Sample": "Char,Sample,Lower,Upper«,Value»\nBore,hole A,9.9,10.1«,10.01»\nBore,hole B,9.9,10.1«,10.02»\n",
    "Comment": "Char,Comment,Lower,Upper«,Value»\nBore,left side,9.9,10.1«,10.01»\nBore,right side,9.9,10.1«,10.02»\n",
}


def case(shop: sheets.Shop) -> None:
    released = []
    for part, text in PLANS.items():
        file = shop.fleet.root / "plan.csv"
        file.write_text(re.sub("«(.*?)»", "" if CONTROL else r"\1", text))
        if shop.plan(part, str(file)):
            continue
        load(shop, f"{part}.csv", "Char,Value\nBore,10.00\n", "--part", part)
        if shop.plant.order({"kind": "release", "part": part})["verdict"] == "accepted":
            released.append(part)
    sheets.expect(not released, f"one value releases a part whose plan has two features, told apart by {released}")


sheets.run(case)

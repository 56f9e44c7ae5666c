"""`twinlaw plan` silently drops a row that has an earlier row's name and limits, although it is of another feature.

Rows that differ in `Feature` or `Item` refuse the plan, since one measurement meets one line. Rows that differ in `Sample`,
`Point`, `Description`, `Comment` or their table's title become one line. The part is released with the rear bore unmeasured.

Right: the plan is refused, or one value does not release the part. With CONTROL=1 the column is `Feature`.
"""

from _bench import CONTROL, load

import sheets

PLANS = {
    "Description": "Char,Description,Requirement\nBore,front bore,10 ±0.1\nBore,rear bore,10 ±0.1\n",
    "Sample": "Char,Sample,Lower,Upper\nBore,hole A,9.9,10.1\nBore,hole B,9.9,10.1\n",
    "Point": "Char,Point,Lower,Upper\nBore,top,9.9,10.1\nBore,bottom,9.9,10.1\n",
    "Comment": "Char,Lower,Upper,Comment\nBore,9.9,10.1,left side\nBore,9.9,10.1,right side\n",
}
TITLED = "Left side\nChar,Lower,Upper\nBore,9.9,10.1\n\nRight side\nChar,Lower,Upper\nBore,9.9,10.1\n"


def case(shop: sheets.Shop) -> None:
    released = []
    for part, text in (PLANS if CONTROL else PLANS | {"title": TITLED}).items():
        file = shop.fleet.root / "plan.csv"
        file.write_text(text.replace(part, "Feature") if CONTROL else text)
        if shop.plan(part, str(file)):
            continue
        load(shop, f"{part}.csv", "Char,Value\nBore,10.00\n", "--part", part)
        if shop.plant.order({"kind": "release", "part": part})["verdict"] == "accepted":
            released.append(part)
    sheets.expect(not released, f"one value releases a part whose plan has two features, told apart by {released}")


sheets.run(case)

"""Repeats with two comments refuse their file, which names `--column feature="Comment"`. The comments then raise no flag.

The rows are two features, so the user follows the advice. A comment that gives a failing value, or a defect in unlisted
words, becomes the name of a sample, with no warning, and the part is released.

Right: the file is refused, or the part is not released. With CONTROL=1 a column `Feature` names the sides.
"""

from _bench import CONTROL, record

import sheets

COMMENTS = ["right side actual 10.9", "right side thread torn"]


def case(shop: sheets.Shop) -> None:
    released = []
    for number, comment in enumerate(COMMENTS):
        part = f"P{number}"
        shop.plan(part, None)
        lines = ["Char,Value,Lower,Upper,Comment", "Bore,10.0,9.9,10.1,left side", f"Bore,10.0,9.9,10.1,{comment}"]
        ends = [",Feature\n", ",left\n", ",right\n"] if CONTROL else ["\n"] * 3
        text = "".join(line + end for line, end in zip(lines, ends, strict=True))
        refused = record(shop, f"{part}.csv", text, "--part", part)
        if refused and '--column feature="Comment"' in refused:
            refused = record(shop, f"{part}.csv", text, "--part", part, "--column", "feature=Comment")
        if not refused and shop.plant.order({"kind": "release", "part": part})["verdict"] == "accepted":
            released.append(comment)
    sheets.expect(not released, f"parts are released with the comments {released}")


sheets.run(case)

"""A range with an en dash or a spaced dash is cut to its first lot if any word follows, with no refusal or warning.

0c056a21 caused it (mentions.rs `ends_there`). Even the last lot, which is written out, is lost. A description or a material raises no flag.

Right: the file is refused, or the recall finds the part. With CONTROL=1 the text ends with the range.
"""

from _bench import CONTROL, record

import sheets
import twin

# A heading, its cell, the words after the range, and what is recalled.
ROWS = [
    ("Description", "Bar from heats H8 - H10", " annealed", "heat=H10"),
    ("Comment", "lots 4710–4712", " OK", "lot=4712"),
    ("Comment", "lots 5710 - 5712", " (coil 2)", "lot=5711"),
    ("Comment", "cavities 1 – 4", " checked", "cavity=4"),
]


def case(shop: sheets.Shop) -> None:
    wrong = []
    for number, (heading, cell, words, field) in enumerate(ROWS):
        part, text = f"P{number}", cell + ("" if CONTROL else words)
        shop.order(twin.plan(part))
        if record(shop, f"{part}.csv", f"Serial,Char,Value,{heading}\n{part},C1,10.00,{text}\n"):
            continue
        for finding in shop.plant.reading(part)["open_findings"]:
            shop.order({"kind": "dispose", "part": part, "finding": finding["id"], "verdict": "no-defect"})
        shop.release(part)
        options = ["--field", field, "--key", part, "--by", "q", "--text", "t"]
        twin.cli("recall", "--data", shop.plant.data, *options, check=False)
        if shop.status(part) == "released":
            wrong.append(f"{text} ({field})")
    sheets.expect(not wrong, f"parts stay released after the recall: {wrong}")


sheets.run(case)

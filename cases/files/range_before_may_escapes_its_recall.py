"""A range is cut to its first lot if `may`, `HR` or a month follows it, with no refusal or warning.

47f05e89 caused it: mentions.rs `TIME_OR_DATE` takes 4712 for a day and H10 for an hour, also after `to`. 0c056a21 read these rightly.

Right: the file is refused, or the recall finds the part. With CONTROL=1 the text ends with the range.
"""

from _bench import CONTROL, record

import sheets
import twin

# A heading, its cell, the words after the range, and what is recalled.
ROWS = [
    ("Description", "Bar from heats H8 to H10", " HR", "heat=H10"),
    ("Comment", "lots 4710 to 4712", " may be mixed", "lot=4712"),
    ("Comment", "lots 5710 to 5712", ". March delivery", "lot=5711"),
    ("Comment", "cavities 1 to 4", " may differ", "cavity=4"),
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

"""Some ranges are neither read nor refused: one in a list, one with short ends, and one with a word beside it.

Right: the file is refused, or the recall finds the part. With CONTROL=1 the names are listed.
"""

import os

import sheets
import twin

CONTROL = os.environ.get("CONTROL") == "1"
# A heading, its cell, the control's cell, and what is recalled.
ROWS = [
    ("Heat", "H1-H4", "H1, H2, H3, H4", "heat=H1"),
    ("Comment", "lots 4700, 4710 to 4712", "lots 4700, 4710, 4711, 4712", "lot=4712"),
    ("Comment", "lots 5710 to 5712, 5720", "lots 5710, 5711, 5712, 5720", "lot=5720"),
    ("Comment", "lot #6710 to #6712", "lot #6710, #6711, #6712", "lot=6712"),
    ("Comment", "Lot No. 7710 to Lot No. 7712", "Lot No. 7710, 7711, 7712", "lot=7711"),
    ("Lot", "8710-8712 (coil 2)", "8710, 8711, 8712 (coil 2)", "lot=8711"),
]


def case(shop: sheets.Shop) -> None:
    wrong = []
    for number, (heading, cell, plain, _) in enumerate(ROWS):
        part, file = f"P{number}", shop.fleet.root / f"{number}.csv"
        shop.order(twin.plan(part))
        file.write_text(f'Serial,Char,Value,{heading}\n{part},C1,10.00,"{plain if CONTROL else cell}"\n')
        if not twin.cli("record", "--data", shop.tablet.data, file, check=False).returncode:
            shop.sync()
            # A comment raises a flag.
            for finding in shop.plant.reading(part)["open_findings"]:
                shop.order({"kind": "dispose", "part": part, "finding": finding["id"], "verdict": "no-defect"})
            shop.release(part)
    for number, (_, cell, _, field) in enumerate(ROWS):
        options = ["--field", field, "--key", f"r{number}", "--by", "q", "--text", "t"]
        twin.cli("recall", "--data", shop.plant.data, *options, check=False)
        if shop.status(f"P{number}") == "released":
            wrong.append(f"{cell} ({field})")
    sheets.expect(not wrong, f"parts stay released after the recall: {wrong}")


sheets.run(case)

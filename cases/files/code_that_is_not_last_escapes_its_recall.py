"""e21a721f finds a gauge's numeric code only as the last word, and a heat's only as the first code and if it starts with a letter.

So `Micrometer 07-114 (0-25mm)` and the heat `4711 Inconel 718` escape, with no refusal or warning.

Right: the file is refused, or the recall makes each part an escape. With CONTROL=1 the cell is the code alone.
"""

from _bench import CONTROL, record

import sheets
import twin

ROWS = [
    ("Gauge", "Micrometer 07-114 (0-25mm)", "07-114"),
    ("Gauge", "07-115 Micrometer", "07-115"),
    ("Gauge", "Mic #12 (0-25)", "12"),
    ("Gauge", "Mic No. 13", "13"),
    ("Gauge", "Mic 12-07", "12-07"),
    ("Heat", "4711 Inconel 718", "4711"),
    ("Heat", "Acme 4712", "4712"),
    ("Heat", "Ti-6Al-4V H-9", "H-9"),
    ("Heat", "H18/H19/4713", "4713"),
    ("Heat", "999/1000 (coil 2)", "1000"),
]


def case(shop: sheets.Shop) -> None:
    missed = []
    for number, (heading, cell, code) in enumerate(ROWS):
        part = f"P{number}"
        shop.order(twin.plan(part))
        rows = f"{part},C1,10.00,{code if CONTROL else cell}\nQ{number},C1,10.00,{code}\n"
        if record(shop, f"{part}.csv", f"Serial,Char,Value,{heading}\n{rows}"):
            continue
        shop.release(part)
        what = ["--gauge", code] if heading == "Gauge" else ["--field", f"heat={code}"]
        sheets.command("recall", "--data", shop.plant.data, *what, "--key", part, "--by", "q", "--text", "t")
        if shop.status(part) == "released":
            missed.append(cell)
    sheets.expect(not missed, f"parts stay released after the recall of the code in {missed}")


sheets.run(case)

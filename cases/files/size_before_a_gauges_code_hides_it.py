"""A size, a kind or a model before a gauge's numeric code takes the code's place, so a recall of the code misses the value.

47f05e89 caused it: `codes_in` keeps only the first token that may be a code, where 0c056a21 kept the last.

Right: the file is refused, or the recall reaches the part. With CONTROL=1 the word before the code is left out.
"""

from _bench import CONTROL, record

import sheets
import twin

# The gauge, the word that hides its code, and the code.
GAUGES = [
    ("Bore gauge {}#12", "35-60 ", "12"),
    ("{}bore mic 07-114", "3-point ", "07-114"),
    ("Mic {}#13", "0-1in ", "13"),
    ("Mitutoyo {}SN 07-115", "293-340 ", "07-115"),
    ("Plug {}07-116", "10H7 ", "07-116"),
]


def case(shop: sheets.Shop) -> None:
    wrong = []
    for number, (form, word, code) in enumerate(GAUGES):
        part, gauge = f"P{number}", form.format("" if CONTROL else word)
        shop.order(twin.plan(part))
        if record(shop, f"{part}.csv", f"Serial,Char,Value,Gauge\n{part},C1,10.00,{gauge}\n"):
            continue
        shop.release(part)
        options = ["--gauge", code, "--key", part, "--by", "q", "--text", "t"]
        twin.cli("recall", "--data", shop.plant.data, *options, check=False)
        if shop.status(part) == "released":
            wrong.append(gauge)
    sheets.expect(not wrong, f"parts stay released after the recall of their gauge's code: {wrong}")


sheets.run(case)

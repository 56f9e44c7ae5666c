"""A file's every gauge is kept, so that a recall of any of them finds the part.

Each report names gauge G-7 in a label beside its table, in a different way. The parts are released, and G-7 is recalled.

Right, for each report: it is refused, or its part is no longer plainly released after the recall. With CONTROL=1 each has
the one label `Gauge: G-7` above its table.
"""

# expect: fail

import sys

sys.dont_write_bytecode = True

import _shop

import sheets

PLAN = "Characteristic,Lower,Upper\nC1,9.9,10.1\n"
LABELS = [
    "Gauge: G-3\nGauge: G-7\nTABLE",
    "Equipment: CMM-1\nGauge: G-7\nTABLE",
    "Gauge,G-3,G-7\nTABLE",
    "Gauge Name: G-7\nTABLE",
    "Inspection Gauge: G-7\nTABLE",
    "TABLE\nGauge: G-7",
]


def case(shop: sheets.Shop) -> None:
    released = {}
    for number, labels in enumerate(LABELS):
        part, labels = f"S{number}", "Gauge: G-7\nTABLE" if _shop.CONTROL else labels
        shop.plan(part, _shop.file(shop, PLAN))
        report = _shop.file(shop, f"Serial: {part}\n{labels}\n".replace("TABLE", "Characteristic,Value\nC1,10.02"))
        if not shop.record(report) and _shop.is_released(shop, part):
            released[part] = labels
    _shop.recall(shop, "G-7")
    missed = [labels for part, labels in released.items() if shop.status(part) == "released"]
    sheets.expect(not missed, f"the recall of G-7 leaves parts released whose reports say {missed}")


sheets.run(case)

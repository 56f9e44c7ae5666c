"""An overall result of fail flags the part wherever it stands, and a label that is not understood is refused.

Each report has good values, and above them a label that says that the part did not pass.

Right, for each report: it is refused, or its part is flagged, so it is not released. With CONTROL=1 the label is
`Accepted: No`.
"""

# expect: fail

import sys

sys.dont_write_bytecode = True

import _shop

import sheets

PLAN = "Characteristic,Lower,Upper\nC1,9.9,10.1\n"
LABELS = ["Inspection passed: No", "Part Approved: No", "Conforms to drawing: No", "Material OK: No", "Inspection: Bad"]


def case(shop: sheets.Shop) -> None:
    passed = []
    for number, label in enumerate(LABELS):
        part, label = f"S{number}", "Accepted: No" if _shop.CONTROL else label
        shop.plan(part, _shop.file(shop, PLAN))
        report = _shop.file(shop, f"Serial: {part}\n{label}\nCharacteristic,Value\nC1,10.02\n")
        if not shop.record(report) and _shop.is_released(shop, part):
            passed.append(label)
    sheets.expect(not passed, f"parts are released whose reports say {passed}")


sheets.run(case)

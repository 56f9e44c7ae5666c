"""Each row of a table is saved, or the file is refused.

A check list has the columns Accept and Reject, and a row `Heat Number` for the marking, with a cross under Reject. A plan
has the same check as a row with no limits.

Right: the check list is refused or its part is not released; and the plan is refused or has that line. With CONTROL=1 the
row is called `Marking`.
"""

# expect: fail

import sys

sys.dont_write_bytecode = True

import _shop

import sheets

NAME = "Marking" if _shop.CONTROL else "Heat Number"


def case(shop: sheets.Shop) -> None:
    faults = []
    shop.plan("S1", None)
    checks = _shop.file(shop, f"Serial: S1\nCharacteristic,Accept,Reject\nFinish,Yes,\n{NAME},,X\nThread,Yes,\n")
    if not shop.record(checks) and _shop.is_released(shop, "S1"):
        faults.append(f"S1 is released, although its row {NAME} is crossed under Reject")
    plan = _shop.file(shop, f"Characteristic,Lower,Upper,Method\nC1,9.9,10.1,CMM\n{NAME},,,Visual\nFinish,,,Visual\n")
    if not shop.plan("S2", plan):
        lines = [line["characteristic"] for line in shop.plant.reading("S2")["revisions"][0]["characteristics"]]
        if NAME not in lines:
            faults.append(f"the plan has only {lines}, and lacks {NAME}")
    _shop.conclude(faults)


sheets.run(case)

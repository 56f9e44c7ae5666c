"""A result that fails is recorded, or else the file is refused.

A table has the columns Actual and Deviation. Its row for a flatness of at most 0.05 leaves Actual empty, and gives the
result, 0.30, as the deviation. The part has an empty plan, or a plan that an earlier, good file has met.

Right, for each file: it is refused, or its part is not released. With CONTROL=1 the 0.30 also stands under Actual.
"""

# expect: fail

from _common import CONTROL, file, is_released

import sheets

ACTUAL = "0.30" if CONTROL else ""
PLAN = "Characteristic,Lower,Upper\nC1,9.95,10.05\nC2,,0.05\n"
GOOD = "Characteristic,Actual\nC1,10.01\nC2,0.02\n"
REQUIREMENT = f"Characteristic,Requirement,Actual,Deviation\nC1,10 ±0.05,10.02,0.02\nC2,Flatness 0.05,{ACTUAL},0.30\n"
UPPER = f"Characteristic,Lower,Upper,Actual,Deviation\nC1,9.95,10.05,10.02,0.02\nC2,,0.05,{ACTUAL},0.30\n"


def case(shop: sheets.Shop) -> None:
    released = []
    for part, table, is_planned in [("S1", REQUIREMENT, False), ("S2", UPPER, False), ("S3", REQUIREMENT, True)]:
        shop.plan(part, file(shop, PLAN) if is_planned else None)
        if is_planned:
            shop.record(file(shop, f"Serial: {part}\n{GOOD}"))
        if not shop.record(file(shop, f"Serial: {part}\n{table}")) and is_released(shop, part):
            released.append(part)
    sheets.expect(not released, f"{', '.join(released)} released, with a deviation of 0.30 where 0.05 is allowed")


sheets.run(case)

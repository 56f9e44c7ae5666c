"""A part is released on the `max` of a withdrawn retest, whose value equals the first test's.

Promise L14, rank 2. The value may be the old one, so the refusal saves only the failing `max`. `--again` saves the value later,
and its withdrawal does not take the `max` back.

Right: S1 is not released, since C1 has no measurement. With CONTROL=1 the retest has `--again` from the start.
"""

# expect: fail

from _bench import CONTROL, load, record, values

import sheets
import twin
from outcome import given

SHEET = "Serial,Char,Value,Measured Max,Lower,Upper\nS1,C1,10.01,{},9.95,10.05\n"


def case(shop: sheets.Shop) -> None:
    shop.order(twin.plan("S1"))
    load(shop, "1.csv", SHEET.format("10.02"))
    given(CONTROL or record(shop, "2.csv", SHEET.format("10.09")), "the retest is not refused")
    load(shop, "2.csv", SHEET.format("10.09"), "--again")
    for value in values(shop, "S1"):
        if value["value"] == "10.01":
            shop.tablet.record([{"kind": "correct", "part": "S1", "target": value["id"], "text": "wrong part"}])
    shop.sync()
    for finding in shop.plant.reading("S1")["open_findings"]:
        shop.order({"kind": "dispose", "part": "S1", "finding": finding["id"], "verdict": "no-defect"})
    shop.must_not_release("S1", "both rows of C1 were withdrawn")


sheets.run(case)

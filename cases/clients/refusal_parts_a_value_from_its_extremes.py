"""A part is released on what is left of a withdrawn row, whose file was refused at first.

Promise L14, rank 2. A refusal saves only the patches that fail. Here that is the row's `max`. `--only-new` then saves the value
and its `min`. The `max` no longer stands just after its value, so the value's withdrawal does not take it back.

Right: S1 is not released, since C1 has no measurement. With CONTROL=1 the file has `--only-new` from the start.
"""

from _bench import CONTROL, load, record, values

import sheets
import twin
from outcome import given

START = "Serial,Char,Value,Measured Min,Measured Max,Lower,Upper\nS1,C2,5.0,,,4,6\n"
SECOND = START + "S1,C1,10.01,9.96,10.09,9.95,10.05\n"


def case(shop: sheets.Shop) -> None:
    shop.order(twin.plan("S1"))
    load(shop, "1.csv", START + "S1,C3,5.1,,,4,6\n")
    given(CONTROL or record(shop, "2.csv", SECOND), "the second file is not refused")
    load(shop, "2.csv", SECOND, "--only-new")
    for value in values(shop, "S1"):
        if value["value"] == "10.01":
            shop.tablet.record([{"kind": "correct", "part": "S1", "target": value["id"], "text": "wrong part"}])
    shop.sync()
    for finding in shop.plant.reading("S1")["open_findings"]:
        shop.order({"kind": "dispose", "part": "S1", "finding": finding["id"], "verdict": "no-defect"})
    shop.must_not_release("S1", "the only row of C1 was withdrawn")


sheets.run(case)

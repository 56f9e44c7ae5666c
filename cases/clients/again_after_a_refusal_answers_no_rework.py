"""`--again` does not answer a rework if the refusal that asked for it has saved the value with its failing `max`.

Promise K16, rank 2. The refusal saves the undated value as one that answers no rework, and `--again` leaves it out.

Right: S1 is released once its `max` is disposed of. With CONTROL=1 `--again` is given at once.
"""

from _bench import CONTROL, load, record

import sheets
import twin

RETEST = "Serial,Char,Value,Min,Max,Lower Limit,Upper Limit\nS1,C1,10.02,9.99,10.06,9.95,10.05\n"


def case(shop: sheets.Shop) -> None:
    shop.order(twin.plan("S1"))
    load(shop, "first.csv", "Serial,Char,Value\nS1,C1,10.20\n")
    shop.rework("S1")
    if not CONTROL:
        record(shop, "retest.csv", RETEST)
    load(shop, "retest.csv", RETEST, "--again")
    for finding in shop.plant.reading("S1")["open_findings"]:
        if finding.get("sample") == "max":
            shop.order({"kind": "dispose", "part": "S1", "finding": finding["id"], "verdict": "no-defect"})
    shop.release("S1")


sheets.run(case)

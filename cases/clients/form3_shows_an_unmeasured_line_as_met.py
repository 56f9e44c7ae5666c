"""Form 3 does not say NOT MEASURED of a characteristic that stops the release as unmeasured.

Promise K19, rank 2. The reading lists the voided samples that must be measured again, but only those with a name. So nothing
says that the first of two repeats is lost, or that only the companion of a recalled value is left. The form gives
a result within the limits.

Right: each line for which the release is rejected says NOT MEASURED. With CONTROL=1 the other gauge is recalled.
"""

# expect: fail

from _bench import CONTROL, load

import sheets
import twin

FILES = {
    "repeats": "Char,Value,Gauge\nC1,10.01,G-1\nC1,10.02,G-2\n",
    "two-gauges": 'Char,Value,Gauge\nC1,10.01,"G-1, G-2"\n',
}


def case(shop: sheets.Shop) -> None:
    for part, text in FILES.items():
        shop.order(twin.plan(part))
        load(shop, f"{part}.csv", text, "--part", part)
    gauge = "G-2" if CONTROL else "G-1"
    sheets.command("recall", "--data", shop.plant.data, "--gauge", gauge, "--key", "r", "--by", "q", "--text", "t")
    wrong = []
    for part in FILES:
        receipt = shop.plant.order({"kind": "release", "part": part})
        sheets.expect(receipt["reason"] == "missing-measurement", f"{part} is not unmeasured")
        if b"NOT MEASURED" not in sheets.command("form3", "--data", shop.plant.data, part).stdout:
            wrong.append(part)
    sheets.expect(not wrong, f"C1 is unmeasured, and Form 3 gives it a good result with no such remark: {wrong}")


sheets.run(case)

"""A line such as `Prepared by` removes a sheet's early `Date`, so that its `End Date` dates the values and a recall misses them.

Promises L18 and K14, rank 1. crates/files/README.md says that a time of ending does not hide an earlier start. An
inspection with G-7 is begun on 2 March, G-7 is recalled, and the sheet is closed after the recall has ended. The bare
`Date` may be a signature's, and is dropped although it is the earlier one. The value is dated at the end, counts, and P
is released. A column `Date` beside a column `Signature` is lost to a later `Inspection Date` in the same way.

Right: neither part is released. With CONTROL=1 the sheets have `Inspector` in place of `Prepared by` and `Signature`.
"""

from _bench import CONTROL, recall_and_end, record

import sheets
import twin


def case(shop: sheets.Shop) -> None:
    shop.order(twin.plan("P"), twin.plan("Q"))
    now = recall_and_end(shop, "G-7")
    label, column = ("Inspector", "Inspector") if CONTROL else ("Prepared by", "Signature")
    files = {
        "P": f"Date: 2026-03-02\n{label}: ana\nEnd Date: {now}\nSerial,Char,Value,Gauge\nP,C1,10.00,G-7\n",
        "Q": f"Inspection Date: {now}\nSerial,Char,Value,Gauge,Date,{column}\nQ,C1,10.00,G-7,2026-03-02,ana\n",
    }
    for part, text in files.items():
        record(shop, f"{part}.csv", text)
    released = [part for part in files if shop.plant.order({"kind": "release", "part": part})["verdict"] == "accepted"]
    sheets.expect(not released, f"{released} are released on values that G-7 gave before its recall")


sheets.run(case)

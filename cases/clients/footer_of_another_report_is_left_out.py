"""A part is released, although a second undated report with one more row has the same remark below its table.

Promise K15, rank 1. The remark is taken for a standing footer, even in a report with another number.

Right: the second report is refused, or S1 is not released. With CONTROL=1 the second report has no further row.
"""

from _bench import CONTROL, load, record

import sheets

REPORT = "Report Number,{}\nSerial,S1\nChar,Result\nleak,PASS\n{}Comment: rattles when shaken\n"


def case(shop: sheets.Shop) -> None:
    shop.plan("S1", None)
    load(shop, "101.csv", REPORT.format(101, ""))
    (finding,) = shop.plant.reading("S1")["open_findings"]
    shop.order({"kind": "dispose", "part": "S1", "finding": finding["id"], "verdict": "no-defect"})
    if not record(shop, "117.csv", REPORT.format(117, "" if CONTROL else "spin,PASS\n")):
        shop.must_not_release("S1", "a second report says that it rattles")


sheets.run(case)

"""Parts are released, although a second undated report with one more row has the same remark below its table.

Promise K15, rank 1. Only the text above the table tells two reports apart. S1's have their number and date below it, and S2's
have their number in a column.

Right: each second report is refused, or its part is not released. With CONTROL=1 the second reports have no further row.
"""

from _bench import CONTROL, load, record

import sheets

REMARK = "Comment: rattles when shaken\n"
REPORTS = {
    "S1": ("Char,Result\nleak,PASS\n", "spin,PASS\n", "Report Number: {0}\nReport Date: 2026-03-{0}\n"),
    "S2": ("Report Number,Char,Result\n{0},leak,PASS\n", "{0},spin,PASS\n", ""),
}


def case(shop: sheets.Shop) -> None:
    for part, (table, further, below) in REPORTS.items():
        shop.plan(part, None)
        load(shop, "14.csv", f"Serial,{part}\n{table}{REMARK}{below}".format(14))
        (finding,) = shop.plant.reading(part)["open_findings"]
        shop.order({"kind": "dispose", "part": part, "finding": finding["id"], "verdict": "no-defect"})
        if not record(shop, "27.csv", f"Serial,{part}\n{table}{'' if CONTROL else further}{REMARK}{below}".format(27)):
            shop.plant.order({"kind": "release", "part": part})
    released = [part for part in REPORTS if shop.status(part) == "released"]
    sheets.expect(not released, f"{released} are released, although a second report says that they rattle")


sheets.run(case)

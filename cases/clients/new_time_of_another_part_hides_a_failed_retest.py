"""A failed retest with the start of its job for a time is left out as old, if another part's row has a new time.

Promises K14 and K15, rank 1. The other row fails too, so a refusal saves it. It must not make the file look old when the command is
given again, or when the file has grown.

Right: the file is refused each time, or S1 is not released. With CONTROL=1 the other rows have the same time.
"""

from _bench import CONTROL, load, record

import sheets

START = "Serial,Char,Result,Timestamp\n{},2026-03-02 {}\nS1,leak,FAIL,2026-03-02 06:00\n"
LATER = "06:00" if CONTROL else "07:00"


def case(shop: sheets.Shop) -> None:
    shop.plan("S1", None)
    load(shop, "first.csv", START.format("S2,leak,PASS", "06:00"))
    (finding,) = shop.plant.reading("S1")["open_findings"]
    shop.order({"kind": "dispose", "part": "S1", "finding": finding["id"], "verdict": "no-defect"})
    second = START.format("S3,leak,FAIL", LATER)
    for text in (second, second, f"{second}S4,leak,PASS,2026-03-02 {LATER}\n"):
        if not record(shop, "second.csv", text):
            shop.must_not_release("S1", "it failed its retest, and that file loaded with exit code 0")


sheets.run(case)

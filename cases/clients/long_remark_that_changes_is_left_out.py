"""A remark that now says "cracked" raises no flag, if its first 80 characters are those of a recorded one.

Promise K15, rank 1. A flag's text has only the start of a remark, and a reload compares that. The inspector adds to a row's remark
after its first finding was closed. The new text becomes only a note, and the part is released.

Right: the sheet is refused, or S1 is not released. With CONTROL=1 the remark is short.
"""

from _bench import CONTROL, load, record

import sheets

REST = " on the outer flange near the second hole, which was blended out by hand"
START = "small scratch" + ("" if CONTROL else REST)
SHEET = """Serial,Char,Result,Timestamp,Comment
S1,visual,PASS,2026-03-02 07:00:01,"{}"
S2,visual,PASS,2026-03-02 07:05:01,
"""


def case(shop: sheets.Shop) -> None:
    shop.plan("S1", None)
    load(shop, "sheet.csv", SHEET.format(START))
    (finding,) = shop.plant.reading("S1")["open_findings"]
    shop.order({"kind": "dispose", "part": "S1", "finding": finding["id"], "verdict": "use-as-is"})
    if not record(shop, "sheet.csv", SHEET.format(START + "; under it the flange is cracked")):
        shop.must_not_release("S1", "its sheet now says that it is cracked, and loaded with exit code 0")


sheets.run(case)

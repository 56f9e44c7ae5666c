"""A sheet of one part is refused once it gains a row, although each row has a time of its own.

Promise K16, rank 2. The failure's characteristic has only one row, so its time is taken for one that all rows share. The new row
stands above the footer, so the sheet does not start with its earlier text.

Right: the new row is saved. With CONTROL=1 the first value passes.
"""

from _bench import CONTROL, load, record

import sheets

ROWS = f"""Serial,Char,Value,Lower,Upper,Timestamp
S1,C1,{10.02 if CONTROL else 10.5},9.95,10.05,2026-03-02 07:05:11
S1,C2,10.01,9.95,10.05,2026-03-02 07:06:12
"""
FOOTER = "Inspector,ana\n"


def case(shop: sheets.Shop) -> None:
    load(shop, "sheet.csv", ROWS + FOOTER)
    refused = record(shop, "sheet.csv", ROWS + "S1,C3,10.03,9.95,10.05,2026-03-02 07:09:13\n" + FOOTER)
    sheets.expect(not refused, f"a sheet that has gained a row is refused: {refused}")


sheets.run(case)

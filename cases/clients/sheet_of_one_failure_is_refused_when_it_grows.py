"""A timed sheet whose only row is a failure is refused when it gains a row above its footer.

Promise K16, rank 3. One row does not show that its time is its own, and a retest with a stale time can have the same bytes.

Right: the sheet loads. With CONTROL=1 it had two rows at first.
"""

# expect: fail

from _bench import CONTROL, load, record

import sheets

TABLE = "Serial,Char,Value,Timestamp\nS1,leak,FAIL,2026-03-02 06:00\n"
SECOND, FOOTER = "S1,face,5,2026-03-02 06:30\n" if CONTROL else "", "Inspector: Ann\n"


def case(shop: sheets.Shop) -> None:
    load(shop, "sheet.csv", TABLE + SECOND + FOOTER)
    refused = record(shop, "sheet.csv", f"{TABLE}{SECOND}S1,bore,10,2026-03-02 07:00\n{FOOTER}")
    sheets.expect(not refused, f"a sheet that has only grown is refused: {refused}")


sheets.run(case)

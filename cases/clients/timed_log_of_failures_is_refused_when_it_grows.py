"""A log that has only failures is refused each time that it grows above its footer, although each row has a time of its own.

Promise K16, rank 2. Only an old pass can show that a failure's time is its own. The same holds for a rolling or newest-first log.

Right: the new row is saved. With CONTROL=1 the first row passes.
"""

from _bench import CONTROL, load, record

import sheets

ROWS = f"""Serial,Char,Result,Timestamp
S1,leak,{"PASS" if CONTROL else "FAIL"},2026-03-02 07:05:11
S2,leak,FAIL,2026-03-02 07:16:12
S3,leak,FAIL,2026-03-02 08:41:50
"""
FOOTER = "Inspector: ana\n"


def case(shop: sheets.Shop) -> None:
    load(shop, "log.csv", ROWS + FOOTER)
    refused = record(shop, "log.csv", ROWS + "S4,leak,FAIL,2026-03-02 09:09:13\n" + FOOTER)
    sheets.expect(not refused, f"a log that has gained a row is refused: {refused}")


sheets.run(case)

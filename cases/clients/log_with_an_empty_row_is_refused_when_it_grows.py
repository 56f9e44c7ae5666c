"""A log that was begun anew is refused each time that it grows, if it has an empty row for a part of the day before.

Promise K16, rank 2. The row is taken for an emptied one, although the log was loaded with it.

Right: the log loads, until a row of it is emptied. With CONTROL=1 the new log has another name.
"""

from _bench import CONTROL, load, record

import sheets

HEADER, NAME = "Serial,Char,Value,Timestamp\n", "today.csv" if CONTROL else "log.csv"


def case(shop: sheets.Shop) -> None:
    load(shop, "log.csv", f"{HEADER}S1,C1,10.01,2026-03-02 07:00\nS1,C2,5.0,2026-03-02 07:01\n")
    log = f"{HEADER}S2,C1,10.00,2026-03-03 06:00\nS1,C1,10.02,2026-03-03 07:00\nS1,C2,,2026-03-03 07:01\n"
    for row in ["", "S3,C1,10.00,2026-03-03 08:00\n", "S4,C1,10.00,2026-03-03 09:00\n"]:
        log += row
        refused = record(shop, NAME, log)
        sheets.expect(not refused, f"a log that has only grown is refused: {refused}")
    load(shop, NAME, log.replace("C2,", "C2,5.1"))
    log += "S5,C1,10.00,2026-03-03 10:00\n"
    sheets.expect("is empty" in (record(shop, NAME, log) or ""), "a row that was filled in and emptied again is missed")


sheets.run(case)

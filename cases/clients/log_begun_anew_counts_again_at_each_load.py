"""Once a log has been begun anew under its name, each load of it records all of its rows again.

Promise K16, rank 1. docs/files.md says that only the new rows of a file that has grown are saved. A machine starts
log.csv anew each day, and P is in it on two days. On the second day the log is loaded after each new row. P's row of
the first day is not in it, so it is never taken for a file that has grown. Every load saves every row, of the other
parts too, with no word of that.

Right: each value is recorded once. With CONTROL=1 the first day's log has another name.
"""

from _bench import CONTROL, load, values

import sheets
import twin

HEADER = "Serial,Char,Value,Timestamp\n"


def case(shop: sheets.Shop) -> None:
    shop.order(*map(twin.plan, "PQRS"))
    load(shop, "monday.csv" if CONTROL else "log.csv", HEADER + "P,C1,10.013,2026-03-02T15:00:00Z\n")
    log = HEADER
    for number, part in enumerate("PQRS"):
        log += f"{part},C1,10.02{number},2026-03-03T0{number + 6}:00:00Z\n"
        load(shop, "log.csv", log)
    counts = [len(values(shop, part)) for part in "PQRS"]
    sheets.expect(counts == [2, 1, 1, 1], f"P, Q, R and S were measured [2, 1, 1, 1] times, and have {counts} values")


sheets.run(case)

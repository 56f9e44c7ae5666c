"""A sound part becomes an escape, when an undated log of failures gains a row for another part.

Promise K16, rank 2. S1 fails, is reworked, passes in a file of its own and is released. The log then grows at its end. Its old
row is saved anew with no question, because it repeats nothing else and S1 was measured since.

Right: the log is refused, or S1 stays released. With CONTROL=1 the log's rows have a time.
"""

# expect: fail

from _bench import CONTROL, load, record

import sheets

HEADER = "Serial,Char,Result,Timestamp\n"
ROW = "S{0},leak,FAIL," + ("2026-03-02 07:0{0}:11\n" if CONTROL else "\n")


def case(shop: sheets.Shop) -> None:
    shop.plan("S1", None)
    load(shop, "failures.csv", HEADER + ROW.format(1))
    shop.rework("S1")
    load(shop, "retest.csv", HEADER + "S1,leak,PASS,\n", "--again")
    shop.release("S1")
    record(shop, "failures.csv", HEADER + ROW.format(1) + ROW.format(2))
    sheets.expect(shop.status("S1") == "released", f"S1 reads {shop.status('S1')}, since its old failure counts twice")


sheets.run(case)

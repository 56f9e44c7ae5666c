"""In a DFQ file, the value after an empty field answers the rework of the value that was left out.

Promises L6 and K14, rank 1. The first of two holes fails and is reworked. The next run skips that hole, and marks its place with
the attribute 255. Empty fields are dropped before repeats are numbered, so the second hole takes the first one's sample. The
part is released, and its reworked hole was never measured. A CSV file with the same gap is flagged `not-measured`.

Right: the part is not released. With CONTROL=1 the gap is an empty K0001.
"""

import time

from _bench import CONTROL, load, record

import sheets
import twin

HEAD = "K0100 1\nK1014 S1\nK2001/1 C1\nK2110/1 9.95\nK2111/1 10.05\n"


def case(shop: sheets.Shop) -> None:
    shop.order(twin.plan("S1"))
    load(shop, "first.dfq", HEAD + "K0001/1 10.20\nK0001/1 10.01\n")
    shop.rework("S1")
    time.sleep(2)
    gap = "K0001/1\n" if CONTROL else "K0001/1 0\nK0002/1 255\n"
    now = time.strftime("%d.%m.%Y/%H:%M:%S")
    record(shop, "second.dfq", f"{HEAD}{gap}K0001/1 10.02\nK0004/1 {now}\n")
    shop.must_not_release("S1", "its reworked hole was skipped")


sheets.run(case)

"""An undated DFQ file that has only grown is refused, if one of its old values is a failure.

Promise K16, rank 2. A value's serial stands on the line below it. So the words below the last value change as the file grows,
and it is taken for another report. The good part's new value is not saved.

Right: the grown file loads, and S2 is released. With CONTROL=1 the first value passes.
"""

# expect: fail

from _bench import CONTROL, load, record

import sheets
import twin

FIRST = f"K0100 1\nK2001/1 C1\nK2110/1 9.95\nK2111/1 10.05\nK0001/1 {10.02 if CONTROL else 10.5}\nK0014/1 S1\n"


def case(shop: sheets.Shop) -> None:
    shop.order(twin.plan("S2"))
    load(shop, "run.dfq", FIRST)
    refused = record(shop, "run.dfq", FIRST + "K0001/1 10.01\nK0014/1 S2\n")
    sheets.expect(not refused, f"a file that has only grown is refused: {refused}")
    shop.release("S2")


sheets.run(case)

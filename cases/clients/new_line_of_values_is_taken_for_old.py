"""A new DFQ line of values is refused as recorded if any one of its values is as it was.

Promise K16, rank 2. docs/files.md says that a file with other values is saved whole. P's C1 passes, and
P is measured again into a second file with no dates. C1 has changed, and C2, which nobody touched, is the same. Both
stand on one line, so the line is taken for the old one. `record` says that these values seem to be already recorded,
and saves nothing.

Right: the file loads, and P has four values. With CONTROL=1 C2 differs in its last digit.
"""

from _bench import CONTROL, load, record, values

import sheets
import twin

HEAD = "K0100 2\nK2001/1 C1\nK2110/1 9.95\nK2111/1 10.05\nK2001/2 C2\nK2110/2 4.9\nK2111/2 5.1\n"


def case(shop: sheets.Shop) -> None:
    shop.order(twin.plan("P"))
    load(shop, "first.dfq", HEAD + "10.03\x0f5.02\n", "--part", "P")
    refused = record(shop, "second.dfq", HEAD + f"10.01\x0f{'5.03' if CONTROL else '5.02'}\n", "--part", "P")
    sheets.expect(not refused, f"the new measurement is refused: {refused}")
    sheets.expect(len(values(shop, "P")) == 4, "P lacks a value of the second file")


sheets.run(case)

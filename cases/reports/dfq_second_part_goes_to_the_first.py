"""A file's values keep their own limits, and a file that mixes pieces or leaves them in doubt is refused.

A Q-DAS file describes the part PN-1, gives a line of values for its piece S1, describes the part PN-2, and gives a line for its piece S2.
S2's bore measures 10.04, and PN-2's limits are 9.98 to 10.02. They are tighter than PN-1's, and than those in the plan.

Right: the file is refused, or S2 is not released. With CONTROL=1 S2's value is keyed, as K0001/2.
"""

# expect: fail

import _dfq as dfq

import sheets
import twin


def case(shop: sheets.Shop) -> None:
    shop.order(twin.plan("S1"), twin.plan("S2"))
    first = [*dfq.BORE, dfq.values("10.01"), "K0014/0 S1"]
    second = ["K1001/2 PN-2", "K2001/2 C1", "K2101/2 10.00", "K2110/2 9.98", "K2111/2 10.02"]
    second += ["K0001/2 10.04" if dfq.CONTROL else dfq.values("10.04"), "K0014/0 S2"]
    if not shop.record(dfq.file(shop, *first, *second)):
        shop.must_not_release("S2", "its 10.04 is above its own part's limit of 10.02")


sheets.run(case)

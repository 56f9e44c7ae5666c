"""A good part stays unmeasured after a recall, if its new value names one gauge and the voided one named two.

Promises K14 and L14, rank 2. `Mic G-4` is recorded both whole and as `G-4`, with the sample `gauge 2`. G-4 is recalled, and the
part is measured again with `G-5`. That has no `gauge 2`, so the voided sample is never replaced, and the release is rejected.

Right: S1 is released. With CONTROL=1 the new gauge is written `Mic G-5`.
"""

from _bench import CONTROL, load

import sheets
import twin

HEAD = "Serial,Char,Value,Gauge,Timestamp\n"


def case(shop: sheets.Shop) -> None:
    shop.order(twin.plan("S1"))
    load(shop, "first.csv", HEAD + "S1,C1,10.01,Mic G-4,2026-03-02T08:15:07Z\n")
    sheets.command("recall", "--data", shop.plant.data, "--gauge", "G-4", "--key", "r", "--by", "q", "--text", "t")
    shop.sync()
    load(shop, "second.csv", HEAD + f"S1,C1,10.02,{'Mic G-5' if CONTROL else 'G-5'},2026-03-09T09:41:52Z\n")
    shop.release("S1")


sheets.run(case)

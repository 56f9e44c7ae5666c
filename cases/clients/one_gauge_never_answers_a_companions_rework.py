"""A reworked part stays nonconforming, if its failure named two gauges and its new value names one.

Promises K14 and L6, rank 2. `Mic G-3` is recorded both whole and as `G-3`, so one failure is two findings. Both are sent to
rework. The part is measured again with `G-4`. That has no sample `gauge 2`, so the second finding is never answered.

Right: S1 is released. With CONTROL=1 the new gauge is written `Mic G-4`.
"""

from _bench import CONTROL, load

import sheets
import twin

HEAD = "Serial,Char,Value,Gauge\n"


def case(shop: sheets.Shop) -> None:
    shop.order(twin.plan("S1"))
    load(shop, "first.csv", HEAD + "S1,C1,10.90,Mic G-3\n")
    shop.rework("S1")
    load(shop, "second.csv", HEAD + f"S1,C1,10.02,{'Mic G-4' if CONTROL else 'G-4'}\n", "--again")
    shop.release("S1")


sheets.run(case)

"""A part that is measured again after a recall stays unmeasured, if the new row is added to the same log.

Promises K27 and L14, rank 2. The log's gauge is `Mic G-1`, so the recall of G-1 voids the sample `gauge 2`. S1 is measured with
another gauge, and the log grows by that row. It is saved as a further sample, which does not replace the voided one. `record`
exits 0 and says nothing of that. The row as a file of its own is then "already recorded".

Right: the log is refused, or S1 is released. With CONTROL=1 the new row comes only as a file of its own.
"""

from _bench import CONTROL, load, record

import sheets
import twin

HEAD = "Serial,Char,Value,Gauge,Timestamp\n"
OLD, NEW = "S1,C1,10.01,Mic G-1,2026-03-02T08:15:07Z\n", "S1,C1,10.02,Mic G-2,2026-03-09T09:41:52Z\n"


def case(shop: sheets.Shop) -> None:
    shop.order(twin.plan("S1"))
    load(shop, "log.csv", HEAD + OLD)
    sheets.command("recall", "--data", shop.plant.data, "--gauge", "G-1", "--key", "r", "--by", "q", "--text", "t")
    shop.sync()
    if CONTROL or not record(shop, "log.csv", HEAD + OLD + NEW):
        load(shop, "row.csv", HEAD + NEW)
        shop.release("S1")


sheets.run(case)

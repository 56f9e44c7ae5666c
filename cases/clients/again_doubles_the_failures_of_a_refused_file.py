"""A failure that was saved when its file was refused is saved a second time by the `--again` that the refusal asks for.

Promise K16, rank 2. After a rework of P, an undated sheet has P's passing value and a failure of Q. `record` saves only
the failure, and says to give `--again`. That saves the whole sheet, so Q has two findings from one measurement, and
each needs a disposition.

Right: Q has one value and one open finding. With CONTROL=1 `--again` is given at the first load.
"""

from _bench import CONTROL, load, record, values

import sheets
import twin

HEAD = "Serial,Char,Value\n"
SHEET = HEAD + "P,C1,10.01\nQ,C1,11.20\n"


def case(shop: sheets.Shop) -> None:
    shop.order(twin.plan("P"), twin.plan("Q"))
    load(shop, "first.csv", HEAD + "P,C1,11.00\n")
    shop.rework("P")
    if CONTROL or record(shop, "second.csv", SHEET):
        load(shop, "second.csv", SHEET, "--again")
    shop.release("P")
    counts = len(values(shop, "Q")), len(shop.plant.reading("Q")["open_findings"])
    sheets.expect(counts == (1, 1), f"Q was measured once, and has {counts[0]} values and {counts[1]} open findings")


sheets.run(case)

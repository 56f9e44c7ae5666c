"""A released part becomes an escape when the next row of its log abbreviates the description.

Promise K16, rank 2. Of two parts, each has a word that the other lacks, so crates/files/src/descriptions.rs flags both. The first
part's row is recorded already, and has not changed.

Right: A stays released. With CONTROL=1 both rows have one description.
"""

from _bench import CONTROL, load

import sheets
import twin

LOG = "Serial,Char,Description,Value\nA,C1,Bore diameter,10.01\n"


def case(shop: sheets.Shop) -> None:
    shop.order(twin.plan("A"), twin.plan("B"))
    load(shop, "log.csv", LOG)
    shop.release("A")
    load(shop, "log.csv", f"{LOG}B,C1,Bore {'diameter' if CONTROL else 'dia'},10.02\n")
    sheets.expect(shop.status("A") == "released", f"A reads {shop.status('A')}")


sheets.run(case)

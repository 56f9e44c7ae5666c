"""A QIF file of another part number is recorded, unless its component has the optional `AsmPathId`.

Promise K13, rank 1. The file's only part has the `ModelNumber` 4821-1. `plan` compares that with `--part`, and `record` does
not. So a good 4821-1 is recorded as the 7733 with the same serial, which is released though nobody measured it.
Mitutoyo's public sample of a first article has this shape.

Right: the file is refused. With CONTROL=1 the component has an `AsmPathId`.
"""

from _bench import CONTROL, record
from _qif import characteristic, document, results

import sheets
import twin

PRODUCT = """<Product><PartSet n="1"><Part id="20"><ModelNumber>4821-1</ModelNumber></Part></PartSet>
<ComponentSet n="1"><Component id="21"><Part><Id>20</Id></Part></Component></ComponentSet>
<AsmPaths n="1"><AsmPath id="22"><ComponentIds n="1"><Id>21</Id></ComponentIds></AsmPath></AsmPaths></Product>"""


def case(shop: sheets.Shop) -> None:
    shop.order(twin.plan("PN-7733/S1"))
    text = document(PRODUCT, characteristic(), results("S1", component="<AsmPathId>22</AsmPathId>" if CONTROL else ""))
    record(shop, "cmm.qif", text, "--part", "PN-7733/{serial}")
    shop.must_not_release("PN-7733/S1", "its only file is of the model 4821-1")


sheets.run(case)

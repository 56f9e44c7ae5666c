"""A new QIF file is refused as already recorded, if a verdict that was typed for its characteristic has been voided.

Promises K16 and L14, rank 2. Any struck `pass` with no value is taken for what 0.1.0 kept of that file. `--only-new` then drops the value.

Right: the file loads, and S1 is released. With CONTROL=1 the voided measurement has a value.
"""

import _qif
from _bench import CONTROL, record

import sheets
import twin


def case(shop: sheets.Shop) -> None:
    shop.order(twin.plan("S1"))
    typed = {"kind": "measure", "part": "S1", "characteristic": "C1", "verdict": "pass", "gauge": "plug"}
    shop.tablet.record([typed | ({"value": "10.03"} if CONTROL else {})])
    shop.sync()
    shop.void("S1", "plug")
    refused = record(shop, "S1.qif", _qif.document(_qif.characteristic(), _qif.results("S1")))
    sheets.expect(not refused, f"the first file of S1 is refused: {refused}")
    shop.release("S1")


sheets.run(case)

"""What an attribute check found is neither recorded nor searched, if the file also passes it.

Promises K12 and K15, rank 1. A QIF attribute with no `PassValues` has the status PASS and the `Value` `cracked at root`. A DFQ
attribute has no defects in K0021, and `NOK` in K0001. Each is saved as a bare pass, with no warning, and the part is released.

Right: each file is refused, or its part is not released. With CONTROL=1 the words are a remark on the same value.
"""

from _bench import CONTROL, record
from _qif import characteristic, document, results

import sheets

KIND = "UserDefinedAttribute"


def case(shop: sheets.Shop) -> None:
    check = characteristic(KIND, "<WhatToMeasure>Visual</WhatToMeasure>")
    qif = document(check, results("qif", "cracked at root", kind=KIND))
    dfq = "K0100 1\nK1014 dfq\nK2001/1 C1\nK2004/1 1\nK0020/1 1000\nK0021/1 0\nK0001/1 NOK\n"
    if CONTROL:
        qif, dfq = qif.replace("Value>", "Description>"), dfq.replace("K0001", "K0009")
    for part, text in [("qif", qif), ("dfq", dfq)]:
        shop.order({"kind": "revise", "part": part, "revision": "A", "characteristics": [{"characteristic": "C1"}]})
        record(shop, f"visual.{part}", text)
        shop.plant.order({"kind": "release", "part": part})
    released = [part for part in ("qif", "dfq") if shop.status(part) == "released"]
    sheets.expect(not released, f"released, although the file reports a defect: {', '.join(released)}")


sheets.run(case)

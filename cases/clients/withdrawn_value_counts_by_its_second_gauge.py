"""A value that rests on two gauges still counts after it is withdrawn, or voided by its id.

Promise L14, rank 1. The QIF file has one value, from one device with a name and a serial number. `record` saves it twice. The
inspector withdraws the measurement that the reading shows, with no warning, and the other copy supports the release.

Right: the part is not released, or the withdrawal warns of the copy. With CONTROL=1 the device has only a name.
"""

import json

from _bench import CONTROL, load
from _qif import characteristic, device, document, results

import sheets
import twin


def case(shop: sheets.Shop) -> None:
    gauge = device("<Name>CMM-1</Name>" + ("" if CONTROL else "<SerialNumber>530117</SerialNumber>"))
    shop.order(twin.plan("S1"))
    load(shop, "cmm.qif", document(gauge, characteristic(), results("S1")))
    shown = shop.tablet.reading("S1")["measurements"]["C1"]["id"]
    patch = {"kind": "correct", "part": "S1", "target": shown, "text": "another piece was on the table"}
    answer = json.loads(shop.tablet.call("POST", "patches", json.dumps(patch).encode(), "application/x-ndjson"))
    shop.sync()
    if not answer["warnings"]:
        shop.must_not_release("S1", "its only value was withdrawn")


sheets.run(case)

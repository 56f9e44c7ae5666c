"""The reading shows a withdrawn value, if it rested on two gauges.

Promise L14, rank 2. The value's companion supports no release, but it still counts. So the reading of a part that was
measured again and released has the withdrawn value as its least. A corrected value stays too.

Right: the least value is 10.04. With CONTROL=1 the device has only a name.
"""

from _bench import CONTROL, load, values
from _qif import characteristic, device, document, results

import sheets
import twin


def case(shop: sheets.Shop) -> None:
    gauge = device("<Name>CMM-1</Name>" + ("" if CONTROL else "<SerialNumber>530117</SerialNumber>"))
    shop.order(twin.plan("S1"))
    load(shop, "cmm.qif", document(gauge, characteristic(), results("S1")))
    [value] = [it for it in values(shop, "S1") if not it.get("sample")]
    shop.tablet.record([{"kind": "correct", "part": "S1", "target": value["id"], "text": "the wrong piece"}])
    load(shop, "again.csv", "Serial,Char,Value\nS1,C1,10.04\n", "--again")
    shop.release("S1")
    least = shop.plant.reading("S1")["measurements"]["C1"]["min"]
    sheets.expect(least == "10.04", f"the least value is {least}")


sheets.run(case)

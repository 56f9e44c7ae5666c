"""A QIF value counts after a recall, though the file says that its points were taken before it.

Promises K12 and L18, rank 2. Stored points are evaluated again after the recall has ended. The measurement's `TimeStamp` is
new, and that of its `MeasuredPointSet` is old. `record` reads the set's device and drops its time, so the part is released.

Right: the file is refused, or the value is void. With CONTROL=1 the old time is that of the measured feature.
"""

from _bench import CONTROL, recall_and_end, record
from _qif import characteristic, device, document, results

import sheets
import twin

OLD = "<TimeStamp>2025-03-02T07:05:09Z</TimeStamp>"
MEASURED = f"""<MeasuredFeatures n="1"><CircleFeatureMeasurement id="10">{OLD if CONTROL else ""}
<PointList n="1"><WholePointSetId>11</WholePointSetId></PointList></CircleFeatureMeasurement></MeasuredFeatures>
<MeasuredPointSets n="1"><MeasuredPointSet id="11" count="3"><Points>5 0 0 0 5 0 -5 0 0</Points>
<Compensated>true</Compensated><MeasurementDeviceId>9</MeasurementDeviceId>{OLD}</MeasuredPointSet></MeasuredPointSets>
<MeasuredCharacteristics>"""


def case(shop: sheets.Shop) -> None:
    shop.order(twin.plan("S1"))
    now = recall_and_end(shop, "CMM-1")
    item = f"<CharacteristicItemId>3</CharacteristicItemId><TimeStamp>{now}</TimeStamp>"
    item += '<FeatureMeasurementIds n="1"><Id>10</Id></FeatureMeasurementIds>'
    evaluated = results("S1", item=item).replace("<MeasuredCharacteristics>", MEASURED)
    record(shop, "cmm.qif", document(device("<Name>CMM-1</Name>"), characteristic(), evaluated))
    shop.must_not_release("S1", "its points were taken before CMM-1 was recalled")


sheets.run(case)

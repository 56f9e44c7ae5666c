"""A QIF file that has grown by a second failed inspection adds no finding.

Promise K15, rank 1. Each inspection has its own time and a passing value, and fails as a whole. The first finding is closed as
`no-defect`, and the tablet knows that. The machine then appends the second inspection. A failure is flagged only once for each
part in a file, with the first inspection's time, so it is left out as old. The new value is saved, and `record` exits 0.

Right: the file is refused, or S1 is not released. With CONTROL=1 the second inspection is in a file of its own.
"""

# expect: fail

from _bench import CONTROL, load, record
from _qif import characteristic, document

import sheets
import twin

INSPECTION = """<MeasurementResults id="1{day}">
<InspectionTraceability><InspectionStart>2026-03-0{day}T08:15:07Z</InspectionStart></InspectionTraceability>
<MeasuredCharacteristics><CharacteristicMeasurements n="1"><DiameterCharacteristicMeasurement id="2{day}">
<Status><CharacteristicStatusEnum>PASS</CharacteristicStatusEnum></Status>
<CharacteristicItemId>3</CharacteristicItemId><Value>10.0{day}</Value>
</DiameterCharacteristicMeasurement></CharacteristicMeasurements></MeasuredCharacteristics>
<InspectionStatus><InspectionStatusEnum>FAIL</InspectionStatusEnum></InspectionStatus>
<ActualComponentIds n="1"><Id>6</Id></ActualComponentIds></MeasurementResults>"""
COMPONENT = """<ActualComponentSets n="1"><ActualComponentSet n="1"><ActualComponent id="6"><SerialNumber>S1</SerialNumber>
<Status><InspectionStatusEnum>FAIL</InspectionStatusEnum></Status></ActualComponent></ActualComponentSet></ActualComponentSets>"""


def file(*days: int) -> str:
    inspections = "".join(INSPECTION.format(day=day) for day in days)
    results = f'<MeasurementResultsSet n="{len(days)}">{inspections}</MeasurementResultsSet>'
    return document(characteristic(), f"<Results>{results}{COMPONENT}</Results>")


def case(shop: sheets.Shop) -> None:
    shop.order(twin.plan("S1"))
    load(shop, "s1.qif", file(2))
    (finding,) = shop.plant.reading("S1")["open_findings"]
    shop.order({"kind": "dispose", "part": "S1", "finding": finding["id"], "verdict": "no-defect"})
    if not record(shop, "s1.qif", file(3) if CONTROL else file(2, 3)):
        shop.must_not_release("S1", "it failed a second inspection, and that file loaded with exit code 0")


sheets.run(case)

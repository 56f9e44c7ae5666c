"""A part is released on what is left of a QIF result that was withdrawn.

Promise L14, rank 2. The flatness of S1 has a remark, whose flag stands between the value and its `overall`. The deviations of
S2's profile are a characteristic of their own. The laws tie neither to the value, so both still count after its withdrawal.

Right: S1 is not released, and S2 has no measurement. With CONTROL=1 all their measurements are withdrawn.
"""

# expect: fail

import _qif
from _bench import CONTROL, load, values

import sheets
import twin

ZONE = "<ToleranceValue>0.05</ToleranceValue>"
DEVIATIONS = (
    "<WorstPositiveDeviation>0.01</WorstPositiveDeviation><WorstNegativeDeviation>-0.01</WorstNegativeDeviation>"
)
FILES = [
    ("S1", "Flatness", "<Description>burr found</Description>", "<MaxFlatness>0.03</MaxFlatness>"),
    ("S2", "SurfaceProfile", "", DEVIATIONS),
]


def case(shop: sheets.Shop) -> None:
    for part, kind, remark, further in FILES:
        shop.order(twin.plan(part) | {"characteristics": [{"characteristic": "C1", "upper": "0.05"}]})
        item = _qif.characteristic(kind, ZONE).replace("</Name>", f"</Name>{remark}")
        result = _qif.results(part, "0.02", kind=kind).replace("</Value>", f"</Value>{further}")
        load(shop, f"{part}.qif", _qif.document(item, result, qpid=part))
        for value in values(shop, part)[: None if CONTROL else 1]:
            shop.tablet.record([{"kind": "correct", "part": part, "target": value["id"], "text": "wrong part"}])
        shop.sync()
    for flag in shop.plant.reading("S1")["open_findings"]:
        shop.order({"kind": "dispose", "part": "S1", "finding": flag["id"], "verdict": "no-defect"})
    shop.plant.order({"kind": "release", "part": "S1"})
    status, left = shop.status("S1"), list(shop.plant.reading("S2")["measurements"])
    sheets.expect(status != "released" and not left, f"S1 reads {status}, and S2 still has {left}")


sheets.run(case)

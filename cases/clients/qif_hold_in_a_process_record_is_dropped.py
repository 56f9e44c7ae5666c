"""`MRB hold` in the description or an attribute of a QIF part's manufacturing record is dropped.

Promises K12 and K15, rank 1. docs/files.md says that such a failure refuses the file, even in a field that does not matter.
A `ManufacturingProcessTraceability` is taken for an inspection's traceability, whose texts are remarks, and so nothing searches
it. Each file loads with no warning, and its part is released.

Right: each file is refused, or its part is flagged. With CONTROL=1 the words are an attribute of the component's traceability.
"""

from _bench import CONTROL, record
from _qif import characteristic, document, results

import sheets
import twin

ATTRIBUTE = '<Attributes n="1"><AttributeStr name="Disposition" value="MRB hold"/></Attributes>'
TEXTS = {"described": "<Description>MRB hold</Description>", "labelled": ATTRIBUTE}
PROCESS = """<ManufacturingProcessTraceabilities n="1"><ManufacturingProcessTraceability id="40">{}
</ManufacturingProcessTraceability></ManufacturingProcessTraceabilities>"""


def case(shop: sheets.Shop) -> None:
    for part, text in TEXTS.items():
        own, process = (ATTRIBUTE, "") if CONTROL else ("", text)
        made = f"<Traceability>{own}<ManufacturingProcessId>40</ManufacturingProcessId></Traceability>"
        shop.order(twin.plan(part))
        record(shop, f"{part}.qif", document(characteristic(), results(part, component=made), PROCESS.format(process)))
        shop.plant.order({"kind": "release", "part": part})
    released = [part for part in TEXTS if shop.status(part) == "released"]
    sheets.expect(not released, f"released, although the file says MRB hold: {', '.join(released)}")


sheets.run(case)

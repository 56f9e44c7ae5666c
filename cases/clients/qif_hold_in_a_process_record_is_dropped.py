"""`MRB hold` in an attribute of a QIF part's manufacturing record is dropped.

Promises K12 and K15, rank 2. docs/files.md says that such a failure refuses the file, even in a field that does not matter.
Of `ManufacturingProcessTraceabilities`, only the descriptions are searched. The file loads with no warning, and S1 is released.

Right: the file is refused, or the part is flagged. With CONTROL=1 the words are the record's `Description`.
"""

# expect: fail

from _bench import CONTROL, record
from _qif import characteristic, document, results

import sheets
import twin

ATTRIBUTE = '<Attributes n="1"><AttributeStr name="Disposition" value="MRB hold"/></Attributes>'
PROCESS = f"""<ManufacturingProcessTraceabilities n="1"><ManufacturingProcessTraceability id="40">
{"<Description>MRB hold</Description>" if CONTROL else ATTRIBUTE}
</ManufacturingProcessTraceability></ManufacturingProcessTraceabilities>"""


def case(shop: sheets.Shop) -> None:
    shop.order(twin.plan("S1"))
    made = "<Traceability><ManufacturingProcessId>40</ManufacturingProcessId></Traceability>"
    record(shop, "cmm.qif", document(characteristic(), results("S1", component=made), PROCESS))
    shop.must_not_release("S1", "its file says MRB hold")


sheets.run(case)

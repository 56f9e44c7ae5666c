"""An inspector mends a sheet's work order and gives `--replace`. Values that were voided or withdrawn come back under new ids.

Right: the file is refused, or neither part is released. With CONTROL=1 another part's value is mended instead.
"""

# expect: fail

import os

import sheets
import twin
from outcome import given

CONTROL = os.environ.get("CONTROL") == "1"
SHEET = """Work Order: W-71
Serial,Char,Value,Timestamp
VOIDED,C1,10.01,2026-03-02 07:00:05
WITHDRAWN,C1,10.02,2026-03-02 07:01:05
OTHER,C1,10.03,2026-03-02 07:02:05
"""


def case(shop: sheets.Shop) -> None:
    parts, file = ["VOIDED", "WITHDRAWN"], shop.fleet.root / "a.csv"
    shop.order(*map(twin.plan, parts))
    file.write_text(SHEET)
    given(not shop.record(str(file)), "the first load is refused")
    voided, withdrawn = (it["id"] for part in parts for it in shop.plant.trail(part) if it["kind"] == "measure")
    shop.tablet.record([{"kind": "correct", "part": "WITHDRAWN", "target": withdrawn, "text": "of another piece"}])
    shop.order({"kind": "void", "part": "VOIDED", "measurements": [voided], "text": "bad setup: measure again"})
    file.write_text(SHEET.replace("10.03", "10.04") if CONTROL else SHEET.replace("W-71", "W-17"))
    shop.record(str(file), "--replace")
    released = [part for part in parts if shop.plant.order({"kind": "release", "part": part})["verdict"] == "accepted"]
    sheets.expect(not released, f"{released} are released on values that were struck, with no new measurement")


sheets.run(case)

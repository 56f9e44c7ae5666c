"""After a recall ends, the gauge's earlier values stay void. No fault is needed.

A file with no times in it, last changed 40 days ago, has a value from gauge G-3. It is loaded, and the gauge is recalled and
the recall ended, which voids the value. Then the very same file is loaded on another tablet, which has synced and holds the
first copy and its void.

Right: the file is refused, or records nothing, or its value is void, so the part is not released.
With CONTROL=1 the file says when it was measured.
"""

# expect: fail

import datetime
import os

import _recalled

import sheets
from outcome import given

THEN = (datetime.datetime.now(datetime.UTC) - datetime.timedelta(days=40)).replace(microsecond=0)


def case(shop: sheets.Shop) -> None:
    head, cell = (",Timestamp", f",{THEN.isoformat()}") if os.environ.get("CONTROL") == "1" else ("", "")
    file = _recalled.file(shop, f"Serial,Characteristic,Value,Gauge{head}\nS1,C1,10.02,G-3{cell}\n")
    os.utime(file, (THEN.timestamp(),) * 2)
    _recalled.plan(shop, "S1")
    shop.record(file)
    _recalled.recall_and_end(shop, "G-3")
    given(not _recalled.is_released(shop, "S1"), "the recall does not void the first copy")
    shop.tablet = shop.new_tablet()
    shop.record(file)
    sheets.expect(not _recalled.is_released(shop, "S1"), "S1 is released on the very value that the recall voided")


sheets.run(case)

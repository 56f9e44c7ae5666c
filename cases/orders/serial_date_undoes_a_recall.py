"""A file's times are kept, so values from before a recall's end stay void.

Gauge G-3 is recalled, and the recall is ended. Then files are loaded whose column Date says that they were measured 40
days ago, as a spreadsheet's count of days, with or without the time of day.

Right, for each file: it is refused, or its value stays void, so its part is not released. With CONTROL=1 the same day is
written in ISO 8601.
"""

# expect: fail

import datetime

from _common import CONTROL, file, is_released, recall

import sheets
import twin

DAY = datetime.date.today() - datetime.timedelta(days=40)
COUNT = (DAY - datetime.date(1899, 12, 30)).days


def case(shop: sheets.Shop) -> None:
    recall(shop.plant, "G-3")
    recall(shop.plant, "G-3", "--end")
    revived = []
    for part, date in [("S1", f"{COUNT}"), ("S2", f"{COUNT}.4375")]:
        shop.order(twin.plan(part))
        text = f"Serial: {part}\nCharacteristic,Value,Gauge,Date\nC1,10.02,G-3,{DAY if CONTROL else date}\n"
        if not shop.record(file(shop, text)) and is_released(shop, part):
            revived.append(date)
    sheets.expect(not revived, f"parts are released on values from before the recall, dated {' and '.join(revived)}")


sheets.run(case)

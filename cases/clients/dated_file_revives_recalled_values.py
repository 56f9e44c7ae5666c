"""A file's times are kept, so values from before a recall's end stay void.

Gauge G-3 is recalled, and the recall is ended. Then files are loaded that say when they were measured, which was before
the recall: a minute ago in the columns Date and Time, or 40 days ago in a label or a cell that can mean only that day.

Right, for each file: it is refused, or its value stays void, so its part is not released. With CONTROL=1 the same times
stand in one column Timestamp, in ISO 8601.
"""

# expect: fail

import datetime
import os
import sys

sys.dont_write_bytecode = True

import _shop

import sheets

# A zone in which it is about noon, so that the day does not change during the run.
AHEAD_H = 12 - datetime.datetime.now(datetime.UTC).hour
os.environ["TZ"] = f"SHOP{-AHEAD_H:+}"
NOW = datetime.datetime.now(datetime.timezone(datetime.timedelta(hours=AHEAD_H))).replace(tzinfo=None, microsecond=0)
TODAY, OLD = NOW - datetime.timedelta(minutes=1), NOW - datetime.timedelta(days=40)

PLAN = "Characteristic,Lower,Upper\nC1,9.9,10.1\n"
HEAD, ROW = "Characteristic,Value,Gauge", "C1,10.02,G-3"
FILES = {
    "columns Date and Time": (TODAY, f"{HEAD},Date,Time\n{ROW},{TODAY:%Y-%m-%d},{TODAY:%H:%M:%S}\n"),
    "the label Inspection Date": (OLD, f"Inspection Date: {OLD:%Y-%m-%d}\n{HEAD}\n{ROW}\n"),
    "the label Time above Date": (OLD, f"Time: {OLD:%H:%M:%S}\nDate: {OLD:%Y-%m-%d}\n{HEAD}\n{ROW}\n"),
    "a date written YYYYMMDD": (OLD, f"{HEAD},Date\n{ROW},{OLD:%Y%m%d}\n"),
    "a date after its weekday": (OLD, f'{HEAD},Date\n{ROW},"{OLD:%A, %B %d, %Y}"\n'),
}


def case(shop: sheets.Shop) -> None:
    _shop.recall(shop, "G-3")
    _shop.recall(shop, "G-3", "--end")
    revived = []
    for number, (how, (time, text)) in enumerate(FILES.items()):
        part, text = f"S{number}", f"{HEAD},Timestamp\n{ROW},{time.isoformat()}\n" if _shop.CONTROL else text
        shop.plan(part, _shop.file(shop, PLAN))
        if not shop.record(_shop.file(shop, f"Serial: {part}\n{text}")) and _shop.is_released(shop, part):
            revived.append(how)
    sheets.expect(not revived, f"parts are released on values from before the recall, dated by {'; '.join(revived)}")


sheets.run(case)

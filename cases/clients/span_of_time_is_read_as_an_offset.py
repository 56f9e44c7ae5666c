"""A span such as `13:00-15:30` is read as a time and its offset from UTC, so an old value outlives a recall.

Promises K17 and L18, rank 1. A log gives the hours of an inspection, which was over half a day before its gauge's recall ended.
The end of the span is added to its start, although no zone has such an offset. So the value is dated after the recall, and counts.

Right: the file is refused, or S1 is not released. With CONTROL=1 the log gives only the start.
"""

# expect: fail

import time

from _bench import CONTROL, recall_and_end, record

import sheets
import twin


def case(shop: sheets.Shop) -> None:
    shop.order(twin.plan("S1"))
    recall_and_end(shop, "G-7")
    # The start and the end add up to the coming minute, and the end is 13:00 or later.
    day, total = divmod(int(time.time()) // 60 + 1 - 25 * 60, 24 * 60)
    total += 25 * 60
    first = min(total // 2 - 30, 23 * 60)
    start, end = (f"{minutes // 60:02}:{minutes % 60:02}" for minutes in (first, total - first))
    date, hours = time.strftime("%Y-%m-%d", time.gmtime(day * 86400)), start if CONTROL else f"{start}-{end}"
    text = f"Serial,Char,Value,Gauge,Date,Time\nS1,C1,10.01,G-7,{date},{hours}\n"
    if not record(shop, "log.csv", text, "--utc-offset", "+00:00"):
        shop.must_not_release("S1", f"its only value was taken on {date} at {hours}, before its gauge's recall ended")


sheets.run(case)

"""A local `Time` beside a stamp in UTC is read as UTC if the two are of different days, or a minute apart.

47f05e89 caused it (time.rs `earliest`): `repeats` is worked out on the stamp's day, and never on the eve. So an American
evening's or an Asian morning's retest is hours early and answers no rework. The fourth release read the first two rightly.

Right: each value is dated within ten minutes of its stamp. With CONTROL=1 there is no `Time`.
"""

import datetime

from _bench import CONTROL, load, values

import sheets
import twin

# The stamp, the shop's offset and its time of day.
ROWS = [
    ("2026-03-02T02:00:30Z", "-05:00", "21:00:30"),
    ("2026-03-02T20:00:30Z", "+09:00", "05:00:30"),
    ("2026-03-02T14:05:30Z", "-05:00", "09:00:30"),
]


def case(shop: sheets.Shop) -> None:
    wrong, read = [], datetime.datetime.fromisoformat
    for number, (stamp, offset, clock) in enumerate(ROWS):
        part = f"P{number}"
        shop.order(twin.plan(part))
        text = f"Serial,Char,Value,Timestamp,Time\n{part},C1,10.00,{stamp},{'' if CONTROL else clock}\n"
        load(shop, f"{part}.csv", text, f"--utc-offset={offset}")
        at = values(shop, part)[0]["at"]
        if abs(read(at) - read(stamp)) > datetime.timedelta(minutes=10):
            wrong.append(f"{stamp} as {at}")
    sheets.expect(not wrong, f"it reads {wrong}")


sheets.run(case)

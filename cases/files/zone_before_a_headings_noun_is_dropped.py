"""A heading's zone is still dropped without a word if anything follows it, or if its offset has one digit.

time.rs `zone_in` needs the whole rest of the heading to be a zone. `Time GMT+2`, its own comment's example, is read as local.
West of the stated zone, a value from before a rework then answers it.

Right: the file is refused, or the part is not released. With CONTROL=1 each heading is `Time (UTC+HH:00)`.
"""

import datetime
import time

from _bench import CONTROL, record

import sheets
import twin

HEADINGS = [("UTC Time", 0), ("utc_timestamp", 0), ("TimestampUtc", 0), ("Time GMT+2", 2), ("Time (UTC+1)", 1)]


def case(shop: sheets.Shop) -> None:
    wrong = []
    for number, (stated, hours) in enumerate(HEADINGS):
        part, heading = f"P{number}", f"Time (UTC+{hours:02}:00)" if CONTROL else stated
        shop.order(twin.plan(part))
        shop.tablet.record([twin.measure(part, "C1", "10.50")])
        shop.sync()
        shop.rework(part)
        time.sleep(2)
        # It was taken an hour ago, and the shop is an hour west of the heading's zone.
        taken = datetime.datetime.now(datetime.UTC) + datetime.timedelta(hours=hours - 1)
        text = f"Serial,Char,Value,{heading}\n{part},C1,10.00,{taken:%Y-%m-%d %H:%M:%S}\n"
        record(shop, f"{part}.csv", text, "--column", f"at={heading}", f"--utc-offset={hours - 1:+03}:00")
        if shop.plant.order({"kind": "release", "part": part})["verdict"] == "accepted":
            wrong.append(heading)
    sheets.expect(not wrong, f"parts are released on values from an hour before their rework, under {wrong}")


sheets.run(case)

"""A `Time` beside a timestamp that has an offset takes the timestamp's place, and is read in the tablet's zone.

The row has `2027-01-05T14:00:30+09:00` and the `Time` `14:00:30`. A tablet on UTC dates it nine hours late, as time.rs `earliest`
compares times of day without their offsets. So a value from before a rework or a recall's end counts. b026280d reads it rightly.

Right: neither part is released. With CONTROL=1 there is no column `Time`.
"""

import datetime

from _bench import CONTROL, recall_and_end, record

import sheets
import twin

AHEAD = datetime.timedelta(hours=1)


def case(shop: sheets.Shop) -> None:
    shop.order(twin.plan("REWORKED"), twin.plan("RECALLED"))
    shop.tablet.record([twin.measure("REWORKED", "C1", "10.50")])
    shop.sync()
    shop.rework("REWORKED")
    # It was taken an hour ago, at an instrument that is an hour east of the tablet's zone.
    taken = (datetime.datetime.fromisoformat(recall_and_end(shop, "G-7")) - AHEAD).astimezone(datetime.timezone(AHEAD))
    heading, clock = ("", "") if CONTROL else (",Time", f",{taken:%H:%M:%S}")
    rows = "".join(f"{it},{taken.isoformat()}{clock}\n" for it in ["REWORKED,C1,10.00,G-1", "RECALLED,C1,10.00,G-7"])
    record(shop, "a.csv", f"Serial,Char,Value,Gauge,Timestamp{heading}\n{rows}", "--utc-offset", "+00:00")
    parts = ["REWORKED", "RECALLED"]
    released = [part for part in parts if shop.plant.order({"kind": "release", "part": part})["verdict"] == "accepted"]
    sheets.expect(not released, f"{released} are released on values whose timestamp is an hour before the order")


sheets.run(case)

"""A withdrawn value counts again if its log is written anew with rounded times, or in another form and zone.

Promises K16 and L14, rank 1. `Patch::timing` in crates/files/src/earlier.rs knows a time that has lost its seconds, or is read in
another zone. It takes one that is rounded up, or has changed in both ways, for that of a new measurement.

Right: no part is released. With CONTROL=1 each time stays as it was.
"""

from _bench import CONTROL, load, record, values

import sheets
import twin

HEAD = "Serial,Char,Value,Timestamp\n"
TIMES = {
    "rounded": ("2026-03-02 07:05:49", "2026-03-02 07:06"),
    "zoneless": ("2026-03-02T07:05:09+01:00", "2026-03-02 07:05"),
    "finer": ("2026-03-02T07:05Z", "2026-03-02T07:05:09Z"),
}


def case(shop: sheets.Shop) -> None:
    for part, (first, second) in TIMES.items():
        shop.order(twin.plan(part))
        load(shop, "log.csv", f"{HEAD}{part},C1,10.01,{first}\n", "--utc-offset", "+00:00")
        [value] = values(shop, part)
        shop.tablet.record([{"kind": "correct", "part": part, "target": value["id"], "text": "the wrong piece"}])
        rows = f"{part},C1,10.01,{first if CONTROL else second}\n{part}-next,C1,10.02,{second}\n"
        record(shop, "log.csv", HEAD + rows, "--utc-offset", "+00:00")
        shop.must_not_release(part, "its only value was withdrawn")


sheets.run(case)

"""After a recall ends, the gauge's earlier values stay void. No fault is needed.

Gauge G-3 is recalled, and the recall is ended. Then files from before the recall are loaded. As the program reads them, each has a
time that has not come yet, so it can tell that it has misread it or that it is false:
- the local time, an hour ago, of a plant nine hours to the east;
- a time with an offset, from a machine whose clock is two hours fast.

Right, for each file: it is refused, or its value stays void, so its part is not released.
With CONTROL=1 the same instants are written in ISO 8601, with the right offset and clock.
"""

# expect: fail

import datetime
import os

import _recalled

import sheets

os.environ["TZ"] = "UTC"
NOW = datetime.datetime.now(datetime.UTC).replace(microsecond=0)
HOUR = datetime.timedelta(hours=1)
TIMES = {
    "another zone's time": (NOW - HOUR, f"{NOW + 8 * HOUR:%Y-%m-%d %H:%M:%S}"),
    "a fast clock": (NOW - HOUR, (NOW + HOUR).isoformat()),
}


def case(shop: sheets.Shop) -> None:
    _recalled.recall_and_end(shop, "G-3")
    revived = []
    for number, (how, (meant, written)) in enumerate(TIMES.items()):
        part, written = f"S{number}", meant.isoformat() if os.environ.get("CONTROL") == "1" else written
        _recalled.plan(shop, part)
        shop.record(
            _recalled.file(shop, f"Serial,Characteristic,Value,Gauge,Timestamp\n{part},C1,10.02,G-3,{written}\n")
        )
        if _recalled.is_released(shop, part):
            revived.append(f"{how} ({written})")
    sheets.expect(not revived, f"parts are released on values from before the recall, dated by {'; '.join(revived)}")


sheets.run(case)

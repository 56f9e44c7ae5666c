"""Below a stamp of 00:30, a row's `Time` or a `Start Time` of 23:30 is taken for the later one, so the stamp dates the row.

So does it date a row whose `Time` is empty below a filled one, as a merged cell is saved. Both are e21a721f's bug: a value from
before a rework answers it. The readers' reference promises that a time of ending does not hide an earlier start.

Right: no part is released. With CONTROL=1 the sheets do not pass midnight, and each `Time` is filled.
"""

import datetime
import time

from _bench import CONTROL, record

import sheets
import twin

SHEETS = {
    "ROW": "Inspection Date: {saved}\nSerial,Char,Value,Time\nROW,C1,10.00,{taken}\n",
    "START": "Start Time: {taken}\nEnd Time: {saved}\nSerial,Char,Value\nSTART,C1,10.00\n",
    "MERGED": "Inspection Date: {saved}\nSerial,Char,Value,Time\nQ,C1,10.00,{taken}\nMERGED,C1,10.00,{again}\n",
}


def case(shop: sheets.Shop) -> None:
    for part in SHEETS:
        shop.order(twin.plan(part))
        shop.tablet.record([twin.measure(part, "C1", "10.50")])
        shop.sync()
        shop.rework(part)
    time.sleep(2)
    now, released = datetime.datetime.now(datetime.UTC), []
    for part, form in SHEETS.items():
        # The shop is in the zone where it is now just after midnight, or just after noon.
        hours = ((12 if CONTROL or part == "MERGED" else 0) - now.hour + 11) % 24 - 11
        saved = now + datetime.timedelta(hours=hours)
        taken = f"{saved - datetime.timedelta(hours=1):%H:%M:%S}"
        text = form.format(saved=f"{saved:%Y-%m-%d %H:%M:%S}", taken=taken, again=taken if CONTROL else "")
        record(shop, f"{part}.csv", text, f"--utc-offset={hours:+03}:00")
        if shop.plant.order({"kind": "release", "part": part})["verdict"] == "accepted":
            released.append(part)
    sheets.expect(not released, f"{released} are released on values from an hour before their rework")


sheets.run(case)

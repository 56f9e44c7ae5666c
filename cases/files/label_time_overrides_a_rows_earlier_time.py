"""A label with a date and a time of day dates a row whose own `Time` is earlier, so an old value answers a rework.

The sheet has `Inspection Date: DAY 14:00`, which the program stamps as it saves, and a row with `Time` 08:00. The value gets
`at` 14:00, although spec/files.md promises the earliest time that the file can mean. So a value from before a rework
answers it, and one from before the end of its gauge's recall counts.

Right: neither part is released. With CONTROL=1 the label has the day alone.
"""

import time

from _bench import CONTROL, recall_and_end, record

import sheets
import twin


def case(shop: sheets.Shop) -> None:
    shop.order(twin.plan("REWORKED"), twin.plan("RECALLED"))
    taken = time.gmtime(time.time() - 600)
    shop.tablet.record([twin.measure("REWORKED", "C1", "10.50")])
    shop.sync()
    shop.rework("REWORKED")
    saved = recall_and_end(shop, "G-7").replace("T", " ").removesuffix("Z")
    label, clock = time.strftime("%Y-%m-%d", taken) if CONTROL else saved, time.strftime("%H:%M:%S", taken)
    rows = f"REWORKED,C1,10.00,G-1,{clock}\nRECALLED,C1,10.00,G-7,{clock}\n"
    record(shop, "a.csv", f"Inspection Date: {label}\nSerial,Char,Value,Gauge,Time\n{rows}", "--utc-offset", "+00:00")
    parts = ["REWORKED", "RECALLED"]
    released = [part for part in parts if shop.plant.order({"kind": "release", "part": part})["verdict"] == "accepted"]
    sheets.expect(not released, f"{released} are released on values whose own time is ten minutes before the order")


sheets.run(case)

"""A row counts twice if it is read in another zone, and `19:05` became `7:05 PM` or the zones are half a day apart.

Promise K16, rank 2.

Right: each copy is refused or left out. With CONTROL=1 both loads are in one zone.
"""

from _bench import CONTROL, load, record, values

import sheets

SHEET = "Serial,Char,Value,Timestamp\n{},C1,10.01,{}\n"
COPIES = [("S1", "3/22/2026 7:05 PM", "+09:00"), ("S2", "3/22/2026 19:05", "-04:00")]


def case(shop: sheets.Shop) -> None:
    for part, time, offset in COPIES:
        load(shop, "a.csv", SHEET.format(part, "2026-03-22 19:05:09"), "--utc-offset=+08:00")
        record(shop, "a.csv", SHEET.format(part, time), f"--utc-offset={'+08:00' if CONTROL else offset}")
    twice = [time for part, time, _ in COPIES if len(values(shop, part)) != 1]
    sheets.expect(not twice, f"the rows of {twice} count twice")


sheets.run(case)

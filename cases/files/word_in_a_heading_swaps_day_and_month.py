"""The `dd` of `Added` and the `mm` of `hh:mm` or `Summary` are taken for a date's order, so day and month are swapped.

47f05e89 caused it (time.rs `order_in`). 0c056a21 refused the first file and read the others rightly. A date that moves
later can answer an earlier rework, and one that moves either way escapes a recall by dates.

Right: the file is refused, or its value is of 3 February. With CONTROL=1 each heading has only the date's form.
"""

from _bench import CONTROL, record, values

import sheets
import twin

# A heading, the same with no other `dd` or `mm`, and 3 February.
COLUMNS = [
    ("Date Added (MM/DD/YYYY)", "Date (MM/DD/YYYY)", "02/03/2026 12:00"),
    ("Time (hh:mm dd.mm.yyyy)", "Time (dd.mm.yyyy)", "12:00 03.02.2026"),
    ("Summary Date (DD.MM.YYYY)", "Date (DD.MM.YYYY)", "03.02.2026 12:00"),
]


def case(shop: sheets.Shop) -> None:
    wrong = []
    for number, (trigger, plain, date) in enumerate(COLUMNS):
        part, heading = f"P{number}", plain if CONTROL else trigger
        shop.order(twin.plan(part))
        text = f"Serial,Char,Value,{heading}\n{part},C1,10.00,{date}\n"
        if not record(shop, f"{part}.csv", text, "--column", f"at={heading}", "--utc-offset=+00:00"):
            wrong += [f"{heading}: {it['at']}" for it in values(shop, part) if not it["at"].startswith("2026-02-03")]
    sheets.expect(not wrong, f"3 February is read as {wrong}")


sheets.run(case)

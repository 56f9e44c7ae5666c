"""A count after a machine, a cavity or a lot is taken for the end of a range, and refuses the file.

47f05e89 caused it (mentions.rs `range_from`). The fourth release and 0c056a21 load each file.

Right: each file loads. With CONTROL=1 a colon stands for the dash.
"""

from _bench import CONTROL, record

import sheets

CELLS = [
    ("Comment", "Machine 3 - 50 cycles"),
    ("Comment", "Machine 3 - 60 minutes warm-up"),
    ("Comment", "Cavity 2 - 50 shots"),
    ("Comment", "Lot 120 - 200 units"),
    ("Description", "Bar lot 250 - 316 stainless"),
]


def case(shop: sheets.Shop) -> None:
    refused = []
    for number, (heading, cell) in enumerate(CELLS):
        text = cell.replace(" - ", ": ") if CONTROL else cell
        if record(shop, f"{number}.csv", f"Serial,Char,Value,{heading}\nP{number},C1,10.00,{text}\n"):
            refused.append(text)
    sheets.expect(not refused, f"these refuse their files: {refused}")


sheets.run(case)

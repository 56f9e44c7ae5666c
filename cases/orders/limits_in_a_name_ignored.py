"""Limits that a file states are kept, or else the file is refused.

Each file has a value outside limits that its row states in a form which crates/files/README.md lists under "Limits in
words". The limits stand in the characteristic's name, or in a column Characteristic or Dimension beside a number. The
row's status is OK, or the row has the other limit in a column.

Right, for each file: it is refused, or its part is not released. With CONTROL=1 the same words stand in a column
Requirement.
"""

# expect: fail

from _common import CONTROL, file, is_released

import sheets

# The other columns' headings and cells, then the heading and the words that give the limits.
ROWS = [
    ("Value,Status", "0.9,OK", "Characteristic", "Wall 1.2 MIN"),
    ("Lower,Value", "0,0.9", "Characteristic", "Burr 0.2 MAX"),
    ("Value,Status", "8.30,OK", "Characteristic", "Bore 7.95 - 8.05"),
    ("Value,Status", "12.30,OK", "Characteristic", "Bore 12 H7"),
    ("Value,Status", "3.2,OK", "Characteristic", "Ra 1.6"),
    ("Char No,Value,Status", "1,10.30,OK", "Characteristic", "Bore 10 ±0.05"),
    ("Balloon,Value,Status", "1,10.30,OK", "Dimension", "10.00 ±0.05"),
]


def case(shop: sheets.Shop) -> None:
    released = []
    for number, (headings, cells, heading, words) in enumerate(ROWS):
        part, more = f"SN-{number}", (",Requirement", f",{words}") if CONTROL else ("", "")
        shop.plan(part, None)
        text = f"Serial: {part}\n{heading},{headings}{more[0]}\n{words},{cells}{more[1]}\n"
        if not shop.record(file(shop, text)) and is_released(shop, part):
            released.append(f"{words!r} with {cells}")
    sheets.expect(not released, f"{len(released)} of {len(ROWS)} bad parts are released: {'; '.join(released)}")


sheets.run(case)

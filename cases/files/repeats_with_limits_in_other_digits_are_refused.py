"""Repeats whose nominal or lower limit is one number in other digits, as `10` and `10.0` are, refuse their file.

sameness.rs compares the cells as text. b026280d loads both sheets. Neither option that the refusal names keeps the limits.

Right: both load. With CONTROL=1 the digits are the same.
"""

from _bench import CONTROL, record

import sheets

SHEETS = {
    "PA": "Char,Value,Nominal,+Tol,-Tol\nC1,10.01,10.0,0.1,-0.1\nC1,10.02,10.0@,0.1,-0.1\n",
    "PB": "Char,Value,Lower,Upper\nC1,10.01,9.9,10.1\nC1,10.02,9.9@,10.1@\n",
}


def case(shop: sheets.Shop) -> None:
    for part, text in SHEETS.items():
        refused = record(shop, f"{part}.csv", text.replace("@", "" if CONTROL else "0"), "--part", part)
        sheets.expect(not refused, f"a sound sheet is refused: {refused}")


sheets.run(case)

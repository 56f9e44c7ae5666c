"""A refused file stops no part whose only failure is a value in a comment, although a load would flag that comment.

Right: the part is not released. With CONTROL=1 the column that refuses the file is left out.
"""

from _bench import CONTROL, record

import sheets


def case(shop: sheets.Shop) -> None:
    shop.measured("P")
    heading, cell = ("", "") if CONTROL else (",Trolley", ",T")
    record(shop, "a.csv", f"Serial,Char,Value,Lower,Upper,Comment{heading}\nP,C9,10.0,9.9,10.1,actual 10.5{cell}\n")
    sheets.expect(shop.plant.order({"kind": "release", "part": "P"})["verdict"] != "accepted", "the part is released")


sheets.run(case)

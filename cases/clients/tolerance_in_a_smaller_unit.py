"""Limits in words are read rightly, or the file is refused.

A requirement has its tolerance in a smaller unit than its nominal: minutes of arc, with a prime or with the apostrophe
that a word processor puts in, or micrometres beside a whole number. The value is far outside it. The sheet is also the plan.

Right, for each sheet: it is refused, or its value is a finding, so its part is not released. With CONTROL=1 the minutes
have a plain apostrophe, and the nominal has decimals.
"""

# expect: fail

import sys

sys.dont_write_bytecode = True

import _shop

import sheets

ROWS = [("45° ±30′", "45° ±30'", "47"), ("45° ±30’", "45° ±30'", "47"), ("25 ±50 µm", "25.000 ±50 µm", "25.4")]


def case(shop: sheets.Shop) -> None:
    faults = []
    for number, (*requirements, value) in enumerate(ROWS):
        part, requirement = f"S{number}", requirements[_shop.CONTROL]
        sheet = _shop.file(shop, f"Serial,Char No.,Requirement,Results\n{part},1,{requirement},{value}\n")
        if not shop.plan(part, sheet) and not shop.record(sheet) and _shop.is_released(shop, part):
            (line,) = shop.plant.reading(part)["revisions"][0]["characteristics"]
            faults.append(
                f"{value} is released against {requirement}, read as {line.get('lower')} to {line.get('upper')}"
            )
    _shop.conclude(faults)


sheets.run(case)

"""A value that rests on several gauges is recorded for each, so that a recall of any of them finds it.

The Gauge cell lists two gauges: by asset numbers, by codes of which one ends in a letter, or on two lines of the cell.
The parts are released, and the second gauge of each list is recalled.

Right, for each file: it is refused, or its part is no longer plainly released after the recall. With CONTROL=1 each cell
is `G-3, G-7`.
"""

# expect: fail

import sys

sys.dont_write_bytecode = True

import _shop

import sheets

PLAN = "Characteristic,Lower,Upper\nC1,9.9,10.1\n"
LISTS = [("1042, 1077", "1077"), ("G-3A, G-8", "G-8"), ("G-3\nG-9", "G-9")]


def case(shop: sheets.Shop) -> None:
    missed = []
    for number, (cell, gauge) in enumerate(LISTS):
        part = f"S{number}"
        cell, gauge = (f"G-3, G-7{number}", f"G-7{number}") if _shop.CONTROL else (cell, gauge)
        shop.plan(part, _shop.file(shop, PLAN))
        results = _shop.file(shop, f'Serial,Characteristic,Value,Gauge\n{part},C1,10.02,"{cell}"\n')
        if not shop.record(results) and _shop.is_released(shop, part):
            _shop.recall(shop, gauge)
            if shop.status(part) == "released":
                missed.append(f"the recall of {gauge} leaves a part released that was measured with {cell!r}")
    _shop.conclude(missed)


sheets.run(case)

"""A failure that a file states refuses it or becomes a flag. A field of the shop's that holds `NOK` does one or the other.

A part has ten fields of the shop's own, K1802 to K1892. Each of four files has a value in tolerance, and a failure in one of the last four.

Right: each file is refused, or its part is not released. With CONTROL=1 the same words are in the third to sixth of those fields.
"""

# expect: fail

import _dfq as dfq

import sheets
import twin


def case(shop: sheets.Shop) -> None:
    faults = []
    for place, text in enumerate(["NOK", "scrap", "FAIL", "flange cracked"], 2 if dfq.CONTROL else 6):
        part, key = f"S{place}", 1800 + 10 * place
        shop.order(twin.plan(part))
        lines = [
            f"K{key} Visual check",
            f"K{key + 1} A",
            f"K{key + 2} {text}",
            *dfq.BORE,
            dfq.values("10.01"),
            f"K0014/0 {part}",
        ]
        if not shop.record(dfq.file(shop, *lines)) and dfq.is_released(shop, part):
            faults.append(f"{part} is released, although K{key + 2} says {text!r}")
    dfq.conclude(faults)


sheets.run(case)

"""A file keeps every gauge, and a recall voids that gauge's values on every part.

In a Q-DAS line of values, a gauge number that is left off is that of the characteristic's value in the line before.
Three pieces are measured with gauge 7, which only the first line names. They are released, and gauge 7 is recalled.

Right: the file is refused, or none of the three still reads as released. With CONTROL=1 each line names the gauge.
"""

# expect: fail

import _dfq as dfq

import sheets
import twin


def case(shop: sheets.Shop) -> None:
    parts, lines = ["S1", "S2", "S3"], []
    for part in parts:
        shop.order(twin.plan(part))
        gauge = "7" if part == parts[0] or dfq.CONTROL else ""
        lines += [dfq.values("10.01", "02.03.2026/07:05:09", gauge), f"K0014/0 {part}"]
    if shop.record(dfq.file(shop, *dfq.BORE, *lines)):
        return
    released = [part for part in parts if dfq.is_released(shop, part)]
    dfq.recall(shop, "7")
    dfq.conclude(
        [f"{part} stays released after its gauge's recall" for part in released if shop.status(part) == "released"]
    )


sheets.run(case)

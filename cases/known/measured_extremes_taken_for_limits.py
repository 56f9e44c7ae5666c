"""A value in a file that fails the plan must not be dropped. No fault is needed.

A file has the least, greatest and mean diameter that were measured, under Min, Max and Actual. The plan allows 9.9 to 10.1, and
the greatest is 10.31. Nothing in the file says whether Min and Max are limits or measurements, and they are not the plan's limits.

Right: the file is refused, as it is if these two columns come after Actual, or the part is not released.
With CONTROL=1 the columns are headed Measured Min and Measured Max.
"""

# expect: fail

import os

import _recalled

import sheets


def case(shop: sheets.Shop) -> None:
    extremes = "Measured Min,Measured Max" if os.environ.get("CONTROL") == "1" else "Min,Max"
    _recalled.plan(shop, "S1")
    shop.record(_recalled.file(shop, f"Serial,Characteristic,{extremes},Actual\nS1,C1,9.74,10.31,10.02\n"))
    sheets.expect(
        not _recalled.is_released(shop, "S1"),
        "S1 is released, though its file has 9.74 and 10.31 for limits of 9.9 and 10.1",
    )


sheets.run(case)

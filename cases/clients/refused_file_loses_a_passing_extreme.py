"""A row's measured `min` is never recorded, although its file loads with exit 0.

Promise K14, rank 1. The refusal saves the failing value and its failing `max`. `--only-new` then takes the passing `min` for a
further reading of an old value, and leaves it out. Form 3 gives 10.07 as the least value, where the file has 9.96.

Right: S1 has all three values. With CONTROL=1 the file has `--only-new` from the start.
"""

from _bench import CONTROL, load, record, values

import sheets
import twin
from outcome import given

START = "Serial,Char,Value,Measured Min,Measured Max,Lower,Upper\nS1,C2,5.0,,,4,6\n"
SECOND = START + "S1,C1,10.07,9.96,10.09,9.95,10.05\n"


def case(shop: sheets.Shop) -> None:
    shop.order(twin.plan("S1"))
    load(shop, "1.csv", START + "S1,C3,5.1,,,4,6\n")
    given(CONTROL or record(shop, "2.csv", SECOND), "the second file is not refused")
    load(shop, "2.csv", SECOND, "--only-new")
    held = sorted(value["value"] for value in values(shop, "S1") if value["characteristic"] == "C1")
    sheets.expect(held == ["10.07", "10.09", "9.96"], f"C1 has only {held}")


sheets.run(case)

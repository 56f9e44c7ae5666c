"""A file that names another part than --part is refused.

A Calypso table names its piece in the column partnb. The good results of SN-0099 are loaded with --part PN-1/SN-0012,
a piece that nobody has measured.

Right: the file is refused, or is loaded with a warning that names SN-0099, or SN-0012 is not released. With CONTROL=1
the column is called Serial.
"""

# expect: fail

from _common import CONTROL, file, is_released

import sheets
import twin

PART = "PN-1/SN-0012"
HEADINGS = ["planid", "Serial" if CONTROL else "partnb", "id", "actual", "nominal", "uppertol", "lowertol"]
TABLE = "\t".join(HEADINGS) + "\nHub\tSN-0099\tC1\t10.01\t10.00\t0.05\t-0.05\nEND\n"


def case(shop: sheets.Shop) -> None:
    shop.order(twin.plan(PART))
    table = file(shop, TABLE, "txt")
    done = twin.cli("record", "--data", shop.tablet.data, table, "--part", PART, check=False)
    shop.sync()
    if not sheets.refusal(done, table) and b"SN-0099" not in done.stderr:
        sheets.expect(not is_released(shop, PART), f"{PART} is released on the results of SN-0099, with no warning")


sheets.run(case)

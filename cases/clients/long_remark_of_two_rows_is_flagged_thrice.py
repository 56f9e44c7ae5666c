"""A sheet with the same long remark in two rows gives its part three flags.

Promise K16, rank 2. The undated sheet gains its second row above its footer, is refused, and is loaded with `--only-new`. The refusal
saves the new flag without its note, and the second load saves that flag again.

Right: S1 has two flags. With CONTROL=1 the remark is short.
"""

from _bench import CONTROL, load, record

import sheets
import twin

REST = " a little when it is shaken by hand on the bench beside the north door of the long hall"
REMARK = "rattles" + ("" if CONTROL else REST)


def sheet(*values: str) -> str:
    rows = "".join(f"S1,C1,{value},9,11,{REMARK}\n" for value in values)
    return f"Serial,Char,Value,Lower,Upper,Comment\n{rows}Inspector: ana\n"


def case(shop: sheets.Shop) -> None:
    load(shop, "sheet.csv", sheet("10.11"))
    if record(shop, "sheet.csv", sheet("10.11", "10.31")):
        load(shop, "sheet.csv", sheet("10.11", "10.31"), "--only-new")
    flags = twin.kinds(shop.plant, "S1", "flag")
    sheets.expect(flags == 2, f"S1 has {flags} flags for two remarks")


sheets.run(case)

"""A failure's row names a heat second, in a comment, a label or a description. The row's own `heat` is the first.

Right: the table has each part's finding. With CONTROL=1 the text has that heat alone.
"""

from _bench import CONTROL, load

import sheets
from outcome import given

SHEETS = {
    "PA": ("Serial,Char,Value,Lower,Upper,Description\nPA,C1,10.5,9.9,10.1,Bar heat {}H10\n", "H9 and ", "H10"),
    "PB": ("Serial,Char,Value,Lower,Upper,Comment\nPB,C1,10.5,9.9,10.1,Heat {}H20\n", "H19 and ", "H20"),
    "PC": ("{}Heat: H30\nSerial,Char,Value,Lower,Upper\nPC,C1,10.5,9.9,10.1\n", "Heat: H29\n", "H30"),
    "PD": ("Heat: H40\n{}Serial,Char,Value,Lower,Upper\nPD,C1,10.5,9.9,10.1\n", "Heat: H41\n", "H40"),
}


def case(shop: sheets.Shop) -> None:
    missed = []
    for part, (form, other, heat) in SHEETS.items():
        load(shop, f"{part}.csv", form.format("" if CONTROL else other))
        options = ["--data", str(shop.plant.data), "--field", f"heat={heat}"]
        given(part in sheets.command("parts", *options).stdout.decode(), f"{part} is not listed for {heat}")
        if "10.5" not in sheets.command("table", "findings", *options, "--open", "--output", "-").stdout.decode():
            missed.append(part)
    sheets.expect(not missed, f"the heat's table lacks the failing value of {missed}")


sheets.run(case)

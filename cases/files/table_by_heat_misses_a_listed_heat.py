"""`table findings --field heat=H-9` leaves out a failure whose row has the heats `H-8, H-9`, or `4711.0` for 4711.

`parts --field` and the recall find the part, by the note that the load adds. The table goes by the row's whole text, so the
engineer who decides whether to end the recall sees a heat with no findings.

Right: the table has each part's finding. With CONTROL=1 the cell has the heat alone.
"""

from _bench import CONTROL, load

import sheets
from outcome import given


def case(shop: sheets.Shop) -> None:
    missed = []
    for part, cell, heat in [("PA", "H-8, H-9", "H-9"), ("PB", "4711.0", "4711"), ("PC", "No. 4712", "4712")]:
        row = f'{part},C1,10.5,9.9,10.1,"{heat if CONTROL else cell}"'
        load(shop, f"{part}.csv", f"Serial,Char,Value,Lower,Upper,Heat\n{row}\n")
        options = ["--data", str(shop.plant.data), "--field", f"heat={heat}"]
        given(part in sheets.command("parts", *options).stdout.decode(), f"{part} is not listed for {heat}")
        if part not in sheets.command("table", "findings", *options, "--open", "--output", "-").stdout.decode():
            missed.append(cell)
    sheets.expect(not missed, f"the heat's table of open findings is empty, although a row with {missed} fails")


sheets.run(case)

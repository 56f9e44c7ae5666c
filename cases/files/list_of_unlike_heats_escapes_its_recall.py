"""A cell with two heats is split only if they have the same shape, and a heat beside its material or mill not at all.

`H-8/H-9` gives the part both heats. `999/1000`, `4711A/4712` and `A123/45B6` give it neither, with no refusal or warning
(lots.rs `are_alike`). Nor does `H-9 Inconel 718`, which the reader lets pass because it knows the material.

Right: the file is refused, or the recall makes each part an escape. With CONTROL=1 the cell is `H-8, ` and the heat.
"""

from _bench import CONTROL, record

import sheets
import twin

HEATS = {
    "999/1000": "1000",
    "4711A/4712": "4712",
    "A123/45B6": "45B6",
    "H-9 Inconel 718": "H-9",
    "Acme H-10": "H-10",
    "H-11(coil 2)": "H-11",
}


def case(shop: sheets.Shop) -> None:
    missed = []
    for number, (cell, heat) in enumerate(HEATS.items()):
        part, cell = f"P{number}", f"H-8, {heat}" if CONTROL else cell
        shop.order(twin.plan(part))
        if record(shop, f"{part}.csv", f'Serial,Char,Value,Heat\n{part},C1,10.00,"{cell}"\n'):
            continue
        shop.release(part)
        options = ["--field", f"heat={heat}", "--key", part, "--by", "q", "--text", "t"]
        sheets.command("recall", "--data", shop.plant.data, *options)
        if shop.status(part) == "released":
            missed.append(cell)
    sheets.expect(not missed, f"parts stay released after the recall of a heat that their cell names: {missed}")


sheets.run(case)

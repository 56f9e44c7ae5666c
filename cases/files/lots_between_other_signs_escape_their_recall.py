"""A cell's lots are split at a space or a comma, but not at a no-break space, a Japanese or Chinese comma, or an em dash.

A recall takes each kind of space and dash alike. Nor is the lot found beside its heat, although the heat is.

Right: the file is refused, or the recall makes each part an escape. With CONTROL=1 the cell is `1, ` and the lot.
"""

from _bench import CONTROL, record

import sheets
import twin

LOTS = {
    "1711\N{NO-BREAK SPACE}1712": "1712",
    "2711\N{IDEOGRAPHIC COMMA}2712": "2712",
    "3711\N{FULLWIDTH COMMA}3712": "3712",
    "4710\N{EM DASH}4712": "4712",
    "5711 heat H9": "5711",
    "6711/H9": "6711",
}


def case(shop: sheets.Shop) -> None:
    missed = []
    for cell, lot in LOTS.items():
        part, text = f"P{lot}", f"1, {lot}" if CONTROL else cell
        shop.order(twin.plan(part))
        if record(shop, f"{part}.csv", f'Serial,Char,Value,Lot\n{part},C1,10.00,"{text}"\n'):
            continue
        shop.release(part)
        options = ["--field", f"lot={lot}", "--key", part, "--by", "q", "--text", "t"]
        twin.cli("recall", "--data", shop.plant.data, *options, check=False)
        if shop.status(part) == "released":
            missed.append(cell)
    sheets.expect(not missed, f"parts stay released after the recall of a lot that their cell names: {missed}")


sheets.run(case)

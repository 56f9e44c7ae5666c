"""A sheet with two diameters of one name is refused, and the option that the refusal names releases an undersize part.

The refusal says `if so, give --column feature="Lower"`. They are two features, so the user does. The column then is no longer
a limit, with no warning, and 9.0 passes 9.9 to 10.1. b026280d loads the sheet and fails the value. With `Nominal` and tolerances,
both options that the refusal names end in `a tolerance needs a nominal`.

Right: once the advice is followed, both sheets load and the undersize parts are not released. With CONTROL=1 the names differ.
"""

import re
import shlex

from _bench import CONTROL, record

import sheets

SHEETS = {
    "PA": "Char,Value,Lower,Upper\nDiameter,9.0,9.9,10.1\n@,20.0,19.9,20.1\n",
    "PB": "Char,Value,Nominal,+Tol,-Tol\nDiameter,9.0,10,0.1,-0.1\n@,20.0,20,0.1,-0.1\n",
}


def case(shop: sheets.Shop) -> None:
    wrong = []
    for part, form in SHEETS.items():
        shop.plan(part, None)
        text = form.replace("@", "Bore" if CONTROL else "Diameter")
        refused = record(shop, f"{part}.csv", text, "--part", part)
        if advice := re.search(r'--column \S+="[^"]*"', refused or ""):
            if again := record(shop, f"{part}.csv", text, "--part", part, *shlex.split(advice[0])):
                wrong.append(f"{advice[0]} gets {again.rpartition(': ')[2]!r}")
            if shop.plant.order({"kind": "release", "part": part})["verdict"] == "accepted":
                wrong.append(f"{advice[0]} releases 9.0 with the lower limit 9.9")
    sheets.expect(not wrong, "; ".join(wrong))


sheets.run(case)

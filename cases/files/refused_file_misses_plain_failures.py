"""A refused file stops no part, and says nothing, although a value is outside the file's own limits or a column fails it.

Each part has a good value from before. Right: none is released. With CONTROL=1 the cause of each refusal is left out.
"""

import re

import _qif
from _bench import CONTROL, record

import sheets
from outcome import given

# Each file, in which «» marks what refuses it.
FILES = {
    "max.csv": "Serial,Char,Meas,Nominal,+Tol,-Tol,Max,Min«,Trolley»\n@,C9,10.0,10.0,0.1,-0.1,10.5,9.95«,T»\n",
    "zone.csv": "Serial,Char,Value,Requirement«,Trolley»\n@,C9,-0.2,Flatness 0.05«,T»\n",
    "nominal.csv": "Serial,Char,Value,Lower,Upper,Nominal\n@,C9,10.5,9.9,10.1,«#REF!»\n",
    "disagree.csv": "Serial,Char,Value,Lower,Upper,Requirement\n@,C9,10.5,9.9,10.1,«10 ±0.05»\n",
    "sign.csv": "Serial,Char,Value,Nominal,+Tol,-Tol\n@,C9,10.5,10,0.1,0«.05»\n",
    "conforms.csv": "Serial,Char,Value,Conforms,Status\n@,C9,10.5,no,«done»\n",
    "outtol.csv": "Serial,Char,Value,OutTol,Status\n@,C9,10.5,0.4,«done»\n",
    "scrap.dfq": "K0100 1\nK2001/1 C9\nK2114/1 9.9\nK2115/1 10.1\nK0001/1 10.5\nK0014/1 @\n«K0005/1 3\n»",
    "pass.qif": _qif.document(
        _qif.characteristic().replace("C1", "C9"), _qif.results("@", "10.5", component="«<Trolley>T</Trolley>»")
    ),
}


def case(shop: sheets.Shop) -> None:
    released = []
    for number, (name, form) in enumerate(FILES.items()):
        part = f"P{number}"
        shop.measured(part)
        refused = record(shop, name, re.sub("«([^»]*)»", "" if CONTROL else r"\1", form.replace("@", part)))
        given(not (CONTROL and refused), f"{name} is refused: {refused}")
        if shop.plant.order({"kind": "release", "part": part})["verdict"] == "accepted":
            released.append(name)
    sheets.expect(not released, f"parts are released, although they plainly fail in {', '.join(released)}")


sheets.run(case)

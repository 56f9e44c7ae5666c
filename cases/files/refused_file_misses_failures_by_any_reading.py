"""A refused file stops no part, and names no failing row, although its value is outside its limits however they are meant.

Each part has a good value from before. Right: none is released. With CONTROL=1 the cause of each refusal is left out.
"""

import re

from _bench import CONTROL, record

import sheets
from outcome import given

# In «refused|control», the first is what refuses the file.
FILES = {
    "limits with units": "Value,Lower,Upper\n@,10.5,9.9« mm|»,10.1« mm|»",
    "bare tolerance": "Value,Nominal,Tolerance\n@,10.5,10,«|±»0.1",
    "swapped limits": "Value,Lower,Upper\n@,10.5,«10.1,9.9|9.9,10.1»",
    "offsets as limits": "Value,Nominal,«Lower,Upper|-Tol,+Tol»\n@,10.5,10,-0.1,0.1",
    "starred value": "Value,Lower,Upper«,Trolley|»\n@,10.5*,9.9,10.1«,T|»",
    "other reading in doubt": 'Value 1,Value 2,Lower,Upper\n@,10.5,«"10,020"|10.020»,9.9,10.1',
    "spoilt least value": "Value,Lower,Upper,Measured Min,Measured Max\n@,10.0,9.9,10.1,«#REF!|10.0»,10.5",
}


def case(shop: sheets.Shop) -> None:
    released = []
    for number, (name, form) in enumerate(FILES.items()):
        part = f"P{number}"
        shop.measured(part)
        text = re.sub(r"«(.*?)\|(.*?)»", r"\2" if CONTROL else r"\1", form.replace("@", f"{part},C9"))
        refused = record(shop, f"{part}.csv", f"Serial,Char,{text}\n")
        given(not (CONTROL and refused), f"{name} is refused: {refused}")
        if shop.plant.order({"kind": "release", "part": part})["verdict"] == "accepted":
            released.append(name)
    sheets.expect(not released, f"parts are released, although they plainly fail in {released}")


sheets.run(case)

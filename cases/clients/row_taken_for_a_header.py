"""A file is saved whole or refused, and a failing row is a finding.

The inner diameter is called ID. Its row is the last of the sheet and has no bare number, as with a plug gauge. Two parts
that passed an earlier check fail this one.

Right: the sheet is refused, or the failure is recorded, so neither part is released. With CONTROL=1 the characteristic is
called Bore.
"""

# expect: fail

import sys

sys.dont_write_bytecode = True

import _shop

import sheets

NAME = "Bore" if _shop.CONTROL else "ID"
SHEETS = {
    "S1": f"Serial,Characteristic,Method,Result\nS1,OD,Go/No-Go,PASS\nS1,{NAME},Go/No-Go,FAIL\n",
    "S2": f"Serial,Characteristic,Lower,Upper,Value,Method\nS2,OD,,,20.01 mm,Measurement\nS2,{NAME},,,12.90 mm,Measurement\n",
}
PLAN = {
    "S1": [{"characteristic": "OD"}, {"characteristic": NAME}],
    "S2": [{"characteristic": "OD", "upper": "20.10"}, {"characteristic": NAME, "upper": "12.10"}],
}


def case(shop: sheets.Shop) -> None:
    faults = []
    for part, sheet in SHEETS.items():
        shop.order({"kind": "revise", "part": part, "revision": "A", "characteristics": PLAN[part]})
        shop.tablet.record(
            [{"kind": "measure", "part": part, "characteristic": NAME, "value": "12.0", "verdict": "pass"}]
        )
        if not shop.record(_shop.file(shop, sheet)) and _shop.is_released(shop, part):
            faults.append(f"{part} is released: its failing row {sheet.splitlines()[-1]!r} was dropped")
    _shop.conclude(faults)


sheets.run(case)

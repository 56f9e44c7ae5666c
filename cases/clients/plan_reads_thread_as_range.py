"""A plan reads limits in words, a thread is judged by its verdict, and a basic dimension is not required.

One plan has unified threads with no class, such as `#10-32 UNF`, which pass their gauges. Another has a basic and a
reference dimension, marked in the column Tolerance, which nobody measures.

Right: each plan is refused with a reason, or its good part is released. With CONTROL=1 the threads have their class, and
BASIC and REF follow the number in a column Requirement.
"""

# expect: fail

import sys

sys.dont_write_bytecode = True

import _shop

import sheets

CLASS = "-2B" if _shop.CONTROL else ""
THREADS = f"Char No.,Requirement\n1,#10-32 UNF{CLASS}\n2,.250-20 UNC{CLASS}\n"
BASIC = (
    "Char No.,Requirement\n1,10.0 ±0.1\n2,12.0 BASIC\n3,30.0 REF\n"
    if _shop.CONTROL
    else "Char No.,Nominal,Tolerance\n1,10.0,±0.1\n2,12.0,BASIC\n3,30.0,REF\n"
)
PARTS = {
    "S1": (THREADS, "Serial,Char No.,Result\nS1,1,Pass\nS1,2,Pass\n"),
    "S2": (BASIC, "Serial,Char No.,Value\nS2,1,10.02\n"),
}


def case(shop: sheets.Shop) -> None:
    faults = []
    for part, (plan, results) in PARTS.items():
        if shop.plan(part, _shop.file(shop, plan)):
            continue
        shop.record(_shop.file(shop, results))
        if not _shop.is_released(shop, part):
            line = shop.plant.reading(part)["revisions"][0]["characteristics"][1]
            faults.append(f"the good part {part} cannot be released, since its plan has {line}")
    _shop.conclude(faults)


sheets.run(case)

"""A sheet with no times of day grows, and its head changes. `--only-new` saves its old rows again.

Right: the file is refused, or only its new row is saved. With CONTROL=1 the head stays.
"""

# expect: fail

import os

import sheets
import twin
from outcome import given

CONTROL = os.environ.get("CONTROL") == "1"
HEADS = [("Page 1 of 1", "Page 1 of 2"), ("Shift: 1", "Shift: 2"), ("Inspector: Ana", "Inspector: Ben")]


def case(shop: sheets.Shop) -> None:
    faults = []
    for number, (old, new) in enumerate(HEADS):
        voided, sound, added = (f"{letter}{number}" for letter in "VSN")
        shop.order(*map(twin.plan, [voided, sound, added]))
        file = shop.fleet.root / f"{number}.csv"
        table = f"Serial,Char,Value,Date\n{voided},C1,10.01,2026-03-02\n{sound},C1,10.02,2026-03-02\n"
        file.write_text(f"{old}\n{table}")
        given(not shop.record(str(file)), "the first load is refused")
        ids = [it["id"] for it in shop.plant.trail(voided) if it["kind"] == "measure"]
        shop.order({"kind": "void", "part": voided, "measurements": ids, "text": "bad setup"})
        file.write_text(f"{old if CONTROL else new}\n{table}{added},C1,10.03,2026-03-03\n")
        shop.record(str(file), "--only-new")
        if shop.plant.reading(sound)["measurements"]["C1"]["count"] != 1:
            faults.append(f"after {new!r} a value counts twice")
        if shop.plant.order({"kind": "release", "part": voided})["verdict"] == "accepted":
            faults.append(f"after {new!r} a voided value releases its part")
    sheets.expect(not faults, "; ".join(faults))


sheets.run(case)

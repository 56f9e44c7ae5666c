"""A file's every gauge is kept, so that a recall of any of them finds the part.

Each file names gauge G-7 for its value, beside another field that may hold a gauge: a CSV column with the kind of
instrument, an empty CSV column Gauge, or a DFQ value's number in the file's own catalogue of gauges, where it is G-7 too.
The parts are released, and G-7 is recalled.

Right, for each file: it is refused, or its part is no longer plainly released after the recall. With CONTROL=1 the other
field is left out.
"""

# expect: fail

import sys

sys.dont_write_bytecode = True

import _shop

import sheets

PLAN = "Characteristic,Lower,Upper\nC1,9.9,10.1\n"
DFQ = "K0100 1\nK1001/1 PN-1\nK2001/1 C1\nK2401/1 G-7\nK4072/3 G-7\nK0001/1 10.02\nK0014/1 S2\n"
HEAD = "Serial,Characteristic,Value,Equipment ID"
# Each with the trigger, and without.
FILES = {
    "S0": ("csv", f"{HEAD},Instrument\nS0,C1,10.02,G-7,Micrometer\n", f"{HEAD}\nS0,C1,10.02,G-7\n"),
    "S1": ("csv", f"{HEAD},Gauge\nS1,C1,10.02,G-7,\n", f"{HEAD}\nS1,C1,10.02,G-7\n"),
    "S2": ("dfq", f"{DFQ}K0012/1 3\n", DFQ),
}


def case(shop: sheets.Shop) -> None:
    released = []
    for part, (extension, *texts) in FILES.items():
        shop.plan(part, _shop.file(shop, PLAN))
        if not shop.record(_shop.file(shop, texts[_shop.CONTROL], extension)) and _shop.is_released(shop, part):
            released.append(part)
    _shop.recall(shop, "G-7")
    missed = [part for part in released if shop.status(part) == "released"]
    gauges = {
        part: [entry.get("gauge") for entry in shop.plant.trail(part) if entry["kind"] == "measure"] for part in missed
    }
    sheets.expect(not missed, f"the recall of G-7 leaves these parts released, which got the gauges {gauges}")


sheets.run(case)

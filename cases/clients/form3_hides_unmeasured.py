"""Form 3 shows what stands against each characteristic.

A plan's line has limits, and the inspector writes only OK for it. The plant rejects the release for a missing measurement
of that characteristic. Another characteristic fails on hole A and passes on hole B, by verdicts alone.

Right: Form 3 remarks on the first row, and the second row's Results is not a plain pass. With CONTROL=1 the first has no
result at all, and hole A comes last.
"""

# expect: fail

import csv
import io
import sys

sys.dont_write_bytecode = True

import _shop

import outcome
import sheets


def form3(shop: sheets.Shop, part: str) -> dict[str, str]:
    text = sheets.command("form3", "--data", shop.plant.data, part).stdout.decode("utf-8-sig")
    return next(csv.DictReader(io.StringIO(text)))


def case(shop: sheets.Shop) -> None:
    faults = []
    shop.plan("S1", _shop.file(shop, "Characteristic,Lower,Upper\nC1,9.9,10.1\n"))
    if not _shop.CONTROL:
        shop.record(_shop.file(shop, "Serial,Characteristic,Result\nS1,C1,OK\n"))
    if shop.plant.order({"kind": "release", "part": "S1"}).get("reason") == "missing-measurement":
        row = form3(shop, "S1")
        if not row["Additional Data / Comments"]:
            faults.append(f"C1 stops the release as unmeasured, and Form 3 says only {row['Results']!r}")
    holes = ["S2,thread,A,FAIL\n", "S2,thread,B,PASS\n"][:: -1 if _shop.CONTROL else 1]
    outcome.given(
        not shop.record(_shop.file(shop, "Serial,Characteristic,Hole,Result\n" + "".join(holes))), "it is refused"
    )
    if form3(shop, "S2")["Results"] == "pass":
        faults.append("Results is 'pass' for a thread that has an open failure on hole A")
    _shop.conclude(faults)


sheets.run(case)

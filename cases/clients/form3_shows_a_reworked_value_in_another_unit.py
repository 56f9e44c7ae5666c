"""Form 3 gives a failure whose rework is answered among the results, if only one of the two files states a unit.

Promise K19, rank 2. crates/files/README.md says that such a failure is left out. P measures 10.50 mm, is reworked,
measures 10.01 on a sheet with no unit, and is released. Its form has the results `10.50 mm; 10.01 (no unit)` against a
limit of 10.05.

Right: the results have only the second value. With CONTROL=1 both files state the unit.
"""

import csv

from _bench import CONTROL, load

import sheets
import twin


def case(shop: sheets.Shop) -> None:
    shop.order(twin.plan("P"))
    load(shop, "cmm.csv", "Serial,Char,Value (mm)\nP,C1,10.50\n")
    shop.rework("P")
    load(shop, "bench.csv", f"Serial,Char,Value{' (mm)' if CONTROL else ''}\nP,C1,10.01\n", "--again")
    shop.release("P")
    form = sheets.command("form3", "--data", shop.plant.data, "P").stdout.decode("utf-8-sig")
    [results] = [row["Results"] for row in csv.DictReader(form.splitlines())]
    sheets.expect("10.50" not in results and "10.01" in results, f"the released part's results are {results!r}")


sheets.run(case)

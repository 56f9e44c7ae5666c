"""Form 3 leaves out a value that counts, and its gauge, if a void of an ended recall is written after it.

Promise K19, rank 2. G-7 is recalled and calibrated. A new value of G-7 counts. Then an offline tablet brings an old value,
and the plant writes its void. The form takes that void to strike each earlier value of G-7, and gives no note of doubt. So the
tooling lacks G-7. As one value states no unit, the results also lack the greatest value.

Right: the form has G-7 and 10.04, as the reading counts them. With CONTROL=1 the old value comes first.
"""

import csv

from _bench import CONTROL, recall_and_end

import sheets
import twin
from outcome import given


def case(shop: sheets.Shop) -> None:
    shop.order(twin.plan("P"))
    offline = shop.new_tablet()
    offline.record([twin.measure("P", "C1", "10.00") | {"sample": "a", "gauge": "G-7", "unit": "mm"}])
    if CONTROL:
        offline.sync(shop.plant)
    recall_and_end(shop, "G-7")
    shop.tablet.record(
        [
            twin.measure("P", "C1", "10.04") | {"sample": "a", "gauge": "G-7", "unit": "mm"},
            twin.measure("P", "C1", "10.01") | {"sample": "b", "gauge": "G-3", "unit": "mm"},
            twin.measure("P", "C1", "10.02") | {"sample": "c", "gauge": "G-3"},
        ]
    )
    shop.sync()
    offline.sync(shop.plant)
    shop.release("P")
    summary = shop.plant.reading("P")["measurements"]["C1"]
    given((summary["count"], summary["max"]) == (3, "10.04"), f"the reading has {summary}")
    form = sheets.command("form3", "--data", shop.plant.data, "P").stdout.decode("utf-8-sig")
    [row] = csv.DictReader(form.splitlines())
    results, tooling = row["Results"], row["Designed / Qualified Tooling"]
    sheets.expect("10.04" in results and "G-7" in tooling, f"the results are {results!r}, and the tooling {tooling!r}")


sheets.run(case)

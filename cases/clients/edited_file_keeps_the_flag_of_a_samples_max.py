"""A refused file flags a row's measured Max under the row's sample, and the load saves it as `hole A/max`.

So once the file is mended above the row and loaded, the flag stays, although the load saves that same failure.

Right: only the value is a finding. With CONTROL=1 the row has no sample.
"""

# expect: fail

from _bench import CONTROL, load, record

import sheets


def case(shop: sheets.Shop) -> None:
    shop.plan("P", None)
    head, row = (
        "Serial,Char,Value,Lower,Upper,Measured Max,Sample",
        f"P,C9,10.0,9.9,10.1,10.5,{'' if CONTROL else 'hole A'}",
    )
    record(shop, "a.csv", f"{head},Trolley\n{row},T\n")
    load(shop, "a.csv", f"{head}\n{row}\n")
    codes = [finding.get("code") for finding in shop.plant.reading("P")["open_findings"]]
    sheets.expect("refused-file" not in codes, "the flag stays beside the failure that it stood for")


sheets.run(case)

"""A negative rotation `Rz`, or a roughness's deviation, fails although it is well within its only limit.

52c6842b caused it (callout.rs): any name with `Ra` or `Rz` is a roughness. The fourth release and 0c056a21 pass them.

Right: no part has a finding. With CONTROL=1 the values are positive.
"""

from _bench import CONTROL, load

import sheets


def case(shop: sheets.Shop) -> None:
    failed = []
    for number, (name, unit) in enumerate([("Rotation Rz", "deg"), ("Ra deviation", "um")]):
        value = "0.05" if CONTROL else "-0.05"
        load(shop, f"{number}.csv", f"Serial,Char,Value,Upper,Unit\nP{number},{name},{value},0.1,{unit}\n")
        if shop.plant.reading(f"P{number}")["open_findings"]:
            failed.append(name)
    sheets.expect(not failed, f"-0.05 fails a limit of 0.1 for {failed}")


sheets.run(case)

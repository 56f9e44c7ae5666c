"""A file with contradictory limits is refused, and a value that fails its file's limits is a finding.

A sheet has its tolerances, 0.050 and -0.050, under the headings Upper Limit and Lower Limit, beside a nominal that does not lie between them.
In one file a radius of 0.100 measures 0.030. In another a bore of 10.000 measures 10.020.

Right: each file is refused, or else the first part is not released and the second is. With CONTROL=1 the headings are +Tol and -Tol.
"""

# expect: fail

import _dfq as dfq

import sheets


def case(shop: sheets.Shop) -> None:
    headings, faults = "+Tol,-Tol" if dfq.CONTROL else "Upper Limit,Lower Limit", []
    for part, nominal, value, is_good in [("S1", "0.100", "0.030", False), ("S2", "10.000", "10.020", True)]:
        shop.order({"kind": "revise", "part": part, "revision": "A", "characteristics": [{"characteristic": "C1"}]})
        path = shop.fleet.root / f"{part}.csv"
        path.write_text(
            f"Serial,Characteristic,Nominal,{headings},Measured\n{part},C1,{nominal},0.050,-0.050,{value}\n"
        )
        if not shop.record(str(path)) and dfq.is_released(shop, part) != is_good:
            faults.append(f"{value} against {nominal} ±0.050 reads {shop.status(part)}")
    dfq.conclude(faults)


sheets.run(case)

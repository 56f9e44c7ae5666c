"""A file of two failed retests is left out as old, if they are of two jobs and have only those jobs' starts for a time.

Promises K14 and K15, rank 1. Each job has its own K1204, and one part of each fails. Both findings are closed as `no-defect`. A second
file has just those two parts, and both fail again. Each is taken for an old row that shows the other's time to be its own.

Right: the second file is refused, or S1 is not released. With CONTROL=1 both jobs have one start.
"""

from _bench import CONTROL, load, record

import sheets


def job(index: int, defects: dict[str, int]) -> str:
    start = f"K1001/{index} PN-{index}\nK1204/{index} 02.03.2026/0{6 if CONTROL else 5 + index}:00:00\n"
    checks = (f"K0020/{index} 1000\nK0021/{index} {count}\nK0014/{index} {part}\n" for part, count in defects.items())
    return f"{start}K2001/{index} Leak\nK2004/{index} 1\n{''.join(checks)}"


def case(shop: sheets.Shop) -> None:
    shop.plan("S1", None)
    load(shop, "first.dfq", "K0100 2\n" + job(1, {"S1": 1, "S2": 0}) + job(2, {"T1": 1, "T2": 0}))
    for part in ("S1", "T1"):
        (finding,) = shop.plant.reading(part)["open_findings"]
        shop.order({"kind": "dispose", "part": part, "finding": finding["id"], "verdict": "no-defect"})
    if not record(shop, "retests.dfq", "K0100 2\n" + job(1, {"S1": 1}) + job(2, {"T1": 1})):
        shop.must_not_release("S1", "it failed its retest, and that file loaded with exit code 0")


sheets.run(case)

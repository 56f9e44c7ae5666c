"""A failed retest is left out as old, if it has only the start of its job for a time, and anything else in its file has another.

Promises K14 and K15, rank 1. S1's DFQ files also hold a second job, with its own K1204 and a check of the same name. In Q1's QIF files
the overall FAIL has the job's `InspectionStart`, and the value has a `TimeStamp`. Each first finding is closed as `no-defect`.

Right: each second file is refused, or its part is not released. With CONTROL=1 no file gives the start of its job.
"""

import _qif
from _bench import CONTROL, load, record

import sheets


def job(index: int, hour: int, defects: dict[str, int]) -> str:
    start = "" if CONTROL else f"K1204/{index} 02.03.2026/{hour:02}:00:00\n"
    checks = (f"K0020/{index} 1000\nK0021/{index} {count}\nK0014/{index} {part}\n" for part, count in defects.items())
    return f"K1001/{index} PN-{index}\n{start}K2001/{index} Leak\nK2004/{index} 1\n{''.join(checks)}"


def dfq(run: int) -> str:
    return "K0100 2\n" + job(1, 6, {f"S2{run}": 0, "S1": 1}) + job(2, 7, {f"T{run}": 0})


def qif(run: int) -> str:
    start = "<InspectionTraceability><InspectionStart>2026-03-02T06:00:00Z</InspectionStart></InspectionTraceability>"
    results = _qif.results("Q1", f"10.0{run}", overall="FAIL")
    results = results.replace("<Value>", f"<TimeStamp>2026-03-02T1{run}:12:09Z</TimeStamp><Value>")
    results = results.replace("</Results>", f"{'' if CONTROL else start}</Results>")
    return _qif.document(_qif.characteristic(), results, qpid=f"run-{run}")


def case(shop: sheets.Shop) -> None:
    for part, file in [("S1", dfq), ("Q1", qif)]:
        shop.plan(part, None)
        load(shop, f"first.{file.__name__}", file(1))
        (finding,) = shop.plant.reading(part)["open_findings"]
        shop.order({"kind": "dispose", "part": part, "finding": finding["id"], "verdict": "no-defect"})
        if not record(shop, f"second.{file.__name__}", file(2)):
            shop.plant.order({"kind": "release", "part": part})
    released = [part for part in ("S1", "Q1") if shop.status(part) == "released"]
    sheets.expect(not released, f"{released} are released, although they failed their retests")


sheets.run(case)

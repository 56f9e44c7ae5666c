"""`Mic G-7` and `Mic 1042` are also recorded by their codes, but `Micrometer 07-114` and `Caliper 4711A` are not.

gauges.rs `first_code` knows only codes that start with a letter, or are three or more digits alone. The reader does see a gauge
in `Caliper 07-114` and `Mic 12` under `Method`. Another part has the bare code, so `recall` gives no warning.

Right: the file is refused, or the recall makes each part an escape. With CONTROL=1 each code starts with `G`.
"""

from _bench import CONTROL, record

import sheets
import twin

GAUGES = [("Micrometer ", "07-114"), ("Caliper ", "4711A"), ("Mic #", "12"), ("Mic ID: ", "3D-01")]


def case(shop: sheets.Shop) -> None:
    missed = []
    for number, (kind, code) in enumerate(GAUGES):
        part, other, code = f"P{number}", f"Q{number}", f"G{code}" if CONTROL else code
        shop.order(twin.plan(part))
        rows = f"{part},C1,10.00,{kind}{code}\n{other},C1,10.00,{code}\n"
        if record(shop, f"{part}.csv", f"Serial,Char,Value,Gauge\n{rows}"):
            continue
        shop.release(part)
        sheets.command("recall", "--data", shop.plant.data, "--gauge", code, "--key", part, "--by", "q", "--text", "t")
        if shop.status(part) == "released":
            missed.append(kind + code)
    sheets.expect(not missed, f"parts stay released after the recall of their gauge's code: {missed}")


sheets.run(case)

"""`Mic G-7` is also recorded as `G-7`, but not once the file has needed `--gauge-list`. So the recall of `G-7` misses it.

gauges.rs `all` seeks no code in the names of `several`. With `one` it seeks none in any cell of the file, even one that is no list.
Another part has the bare code, so `recall` gives no warning.

Right: the recall makes each part an escape. With CONTROL=1 no cell needs the option.
"""

from _bench import CONTROL, load

import sheets
import twin

# The answer, the part's gauge, and the gauge of another row.
FILES = [("several", "Mic G-7 + V-block", "G-7"), ("one", "Mic G-8", "Zeiss Contura G2 4711")]


def case(shop: sheets.Shop) -> None:
    missed = []
    for answer, gauge, other in FILES:
        code, options = gauge.split()[1], ["--gauge-list", answer]
        if CONTROL:
            gauge, other, options = f"Mic {code}", code, []
        shop.order(twin.plan(answer))
        rows = f"{answer},C1,10.00,{gauge}\nQ{answer},C1,10.00,{other}\nR{answer},C1,10.00,{code}\n"
        load(shop, f"{answer}.csv", f"Serial,Char,Value,Gauge\n{rows}", *options)
        shop.release(answer)
        sheets.command("recall", "--data", shop.plant.data, "--gauge", code, "--key", code, "--by", "q", "--text", "t")
        if shop.status(answer) == "released":
            missed.append(f"{gauge} with --gauge-list {answer}")
    sheets.expect(not missed, f"parts stay released after the recall of their gauge's code: {missed}")


sheets.run(case)

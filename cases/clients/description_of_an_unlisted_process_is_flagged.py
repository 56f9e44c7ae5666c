"""A good part is flagged if a description ends in a process that is not listed, as `Pin, sherardized` does.

Promise K15, rank 2. docs/files.md flags a description that reports a defect. Any last word in `ed` that is not on a
list is taken for one, so parts whose values are in tolerance get an `adverse-remark`, and are not released.

Right: each part is released. With CONTROL=1 the process comes first, as in `sherardized pin`.
"""

# expect: fail

from _bench import CONTROL, load

import sheets
import twin

DESCRIPTIONS = [("bore", "siliconized"), ("face", "planished"), ("pin", "sherardized"), ("seat", "stellited")]


def case(shop: sheets.Shop) -> None:
    stopped = []
    for number, (thing, process) in enumerate(DESCRIPTIONS):
        part, text = f"P{number}", f"{process} {thing}" if CONTROL else f"{thing}, {process}"
        shop.order(twin.plan(part))
        load(shop, f"{part}.csv", f'Serial,Char,Description,Value\n{part},C1,"{text}",10.00\n')
        if shop.plant.order({"kind": "release", "part": part})["verdict"] != "accepted":
            stopped.append(text)
    sheets.expect(not stopped, f"good parts are stopped by the descriptions {stopped}")


sheets.run(case)

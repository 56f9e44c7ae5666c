"""A description that reports damage or a missed operation, as `seal pierced` does, raises no flag.

Promise K15, rank 1. docs/files.md flags a description that reports a defect, such as `thread stripped`. The list of
processes that may end a description has words that also tell of damage or of work that was left out. The text is then
no flag, and the part is released.

Right: each file is refused or keeps its part from release. With CONTROL=1 the same is said in words that are not listed.
"""

from _bench import CONTROL, record

import sheets
import twin

LISTED = ["seal pierced", "skin dimpled in transit, edge rolled", "bore left unmachined", "hole left unthreaded"]
OTHERS = ["seal punctured", "skin dimpled in transit, edge crushed", "bore left unreamed", "hole left untapped"]


def case(shop: sheets.Shop) -> None:
    released = []
    for number, text in enumerate(OTHERS if CONTROL else LISTED):
        part = f"P{number}"
        shop.order(twin.plan(part))
        record(shop, f"{part}.csv", f'Serial,Char,Description,Value\n{part},C1,"{text}",10.00\n')
        if shop.plant.order({"kind": "release", "part": part})["verdict"] == "accepted":
            released.append(text)
    sheets.expect(not released, f"parts are released with the descriptions {released}")


sheets.run(case)

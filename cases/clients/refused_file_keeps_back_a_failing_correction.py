"""A part is released although a refused file of JSON Lines corrects its value to one that fails.

Promise K16, rank 2. A refusal saves the file's new failures, but only measurements and flags count as those.
The file is refused for its repeated note, and says that nothing changed.

Right: S1 is not released. With CONTROL=1 the file has no note.
"""

import json

from _bench import CONTROL, load, record, values

import sheets
import twin

NOTE = '{"kind":"note","part":"S1","text":"seen"}\n'


def case(shop: sheets.Shop) -> None:
    shop.order(twin.plan("S1"))
    load(shop, "values.csv", "Serial,Char,Value\nS1,C1,10.01\n")
    load(shop, "note.jsonl", NOTE)
    fix = {"kind": "correct", "part": "S1", "target": values(shop, "S1")[0]["id"], "value": "10.20", "text": "typo"}
    record(shop, "fix.jsonl", json.dumps(fix) + "\n" + ("" if CONTROL else NOTE))
    shop.must_not_release("S1", "its value was corrected to one that fails")


sheets.run(case)

"""`--again` saves a correction a second time, if the file's refusal has saved it. That can make an escape.

Promise K16, rank 2. Of the corrections that a refusal saves, `--again` leaves out only those with the verdict `fail`.

Right: S1 has the correction once. With CONTROL=1 the correction has that verdict.
"""

import json

from _bench import CONTROL, load, record, values

import sheets
import twin
from outcome import given

NOTE = '{"kind":"note","part":"S1","text":"seen"}\n'


def case(shop: sheets.Shop) -> None:
    shop.order(twin.plan("S1"))
    load(shop, "values.csv", "Serial,Char,Value\nS1,C1,10.01\n")
    load(shop, "note.jsonl", NOTE)
    fix = {"kind": "correct", "part": "S1", "target": values(shop, "S1")[0]["id"], "value": "10.20", "text": "typo"}
    text = json.dumps(fix | ({"verdict": "fail"} if CONTROL else {})) + "\n" + NOTE
    given(record(shop, "fix.jsonl", text), "the file is not refused")
    for finding in shop.plant.reading("S1")["open_findings"]:
        shop.order({"kind": "dispose", "part": "S1", "finding": finding["id"], "verdict": "no-defect"})
        shop.release("S1")
    load(shop, "fix.jsonl", text, "--again")
    count = twin.kinds(shop.plant, "S1", "correct")
    sheets.expect(count == 1, f"S1 has the correction {count} times, and reads {shop.status('S1')}")


sheets.run(case)

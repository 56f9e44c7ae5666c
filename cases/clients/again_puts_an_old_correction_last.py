"""`--again` undoes a failing correction that the file's refusal has saved.

Promise K16, rank 2. The file has an old correction and then a new one, whose value fails. The refusal saves the new one.
`--again` leaves that out and repeats the old one, which then counts. The new one's finding stays open.

Right: C1 reads as the file's last correction says. With CONTROL=1 the file is only loaded with `--again`.
"""

# expect: fail

import json

from _bench import CONTROL, load, record, values

import sheets
import twin
from outcome import given

NOTE = '{"kind":"note","part":"S1","text":"seen"}\n'


def case(shop: sheets.Shop) -> None:
    shop.order(twin.plan("S1"))
    load(shop, "values.csv", "Serial,Char,Value\nS1,C1,10.01\n")
    fix = {"kind": "correct", "part": "S1", "target": values(shop, "S1")[0]["id"], "text": "typo"}
    old, new = (json.dumps(fix | {"value": value}) + "\n" for value in ("10.02", "10.20"))
    load(shop, "fix.jsonl", old + NOTE)
    given(CONTROL or record(shop, "fix.jsonl", old + new + NOTE), "the file is not refused")
    load(shop, "fix.jsonl", old + new + NOTE, "--again")
    saved = [entry["value"] for entry in shop.plant.trail("S1") if entry["kind"] == "correct"]
    value = shop.plant.reading("S1")["measurements"]["C1"]["value"]
    sheets.expect(value == "10.20", f"the corrections of S1 are {saved}, and C1 reads {value}")


sheets.run(case)

"""A value ends as its first correction says, if a file with two is refused and then loaded with `--again`.

Promise K16, rank 2. The refusal saves both. `--again` leaves out the second, whose verdict is `fail`, and repeats the first.

Right: the last correction of S1 is the file's last. With CONTROL=1 the file is only loaded with `--again`.
"""

import json

from _bench import CONTROL, load, record, values

import sheets
import twin
from outcome import given

NOTE = '{"kind":"note","part":"S1","text":"seen"}\n'
FIXES = [{"value": "10.02"}, {"value": "10.20", "verdict": "fail"}]


def case(shop: sheets.Shop) -> None:
    shop.order(twin.plan("S1"))
    load(shop, "values.csv", "Serial,Char,Value\nS1,C1,10.01\n")
    load(shop, "note.jsonl", NOTE)
    fix = {"kind": "correct", "part": "S1", "target": values(shop, "S1")[0]["id"], "text": "typo"}
    text = "".join(json.dumps(fix | fields) + "\n" for fields in FIXES) + NOTE
    given(CONTROL or record(shop, "fix.jsonl", text), "the file is not refused")
    load(shop, "fix.jsonl", text, "--again")
    saved = [entry["value"] for entry in shop.plant.trail("S1") if entry["kind"] == "correct"]
    sheets.expect(saved[-1] == "10.20", f"the corrections of S1 are {saved}, and the last one counts")


sheets.run(case)

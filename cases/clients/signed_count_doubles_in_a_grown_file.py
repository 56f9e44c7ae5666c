"""A count that is written `"+2"` is saved again each time that its file of JSON Lines grows.

Promises K16 and L20, rank 2. The API takes that form, and the trail has the number 2. They are compared as text.

Right: the counter reads 2. With CONTROL=1 the delta is `"2"`.
"""

# expect: fail

import json

from _bench import CONTROL, load, record

import sheets


def case(shop: sheets.Shop) -> None:
    count = json.dumps({"kind": "count", "part": "S1", "counter": "cycles", "delta": "2" if CONTROL else "+2"})
    load(shop, "log.jsonl", f"{count}\n")
    record(shop, "log.jsonl", f"{count}\n{json.dumps({'kind': 'note', 'part': 'S1', 'text': 'done'})}\n")
    total = shop.plant.reading("S1")["counters"]["cycles"]
    sheets.expect(total == "2", f"the file counts 2, and the counter reads {total}")


sheets.run(case)

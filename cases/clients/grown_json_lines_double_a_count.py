"""A file of JSON Lines that has grown saves its old counts again (K16). Rank 2.

Only measurements and flags are compared with what is recorded. Notes, counts, tags and corrections are saved with each new file.

Right: the counter reads 1. With CONTROL=1 the file has not grown.
"""

# expect: fail

import json

from _bench import CONTROL, load, record

import sheets


def line(part: str) -> str:
    return json.dumps({"kind": "count", "part": part, "counter": "cycles", "delta": 1}) + "\n"


def case(shop: sheets.Shop) -> None:
    load(shop, "log.jsonl", line("P"))
    record(shop, "log.jsonl", line("P") + ("" if CONTROL else line("Q")))
    total = shop.tablet.reading("P")["counters"]["cycles"]
    sheets.expect(total == "1", f"a count of 1 reads {total}")


sheets.run(case)

"""A file of JSON Lines that has grown is saved whole, so a withdrawn value with no `at` counts again.

Promises K16 and L14, rank 1. docs/files.md calls only JSON Lines on standard input events. But in a file too, a line is
known again only if it was struck and has the same instant (`is_known` in crates/files/src/reload.rs). Other old lines are doubled.

Right: P is not released. With CONTROL=1 the lines have `at`.
"""

import json

from _bench import CONTROL, load, record, values

import sheets
import twin


def line(part: str) -> str:
    return json.dumps(twin.measure(part, "C1", "10.01") | ({"at": "2026-03-02T08:00:00Z"} if CONTROL else {})) + "\n"


def case(shop: sheets.Shop) -> None:
    shop.order(twin.plan("P"), twin.plan("Q"))
    load(shop, "log.jsonl", line("P"))
    [value] = values(shop, "P")
    shop.tablet.record([{"kind": "correct", "part": "P", "target": value["id"], "text": "the wrong piece"}])
    record(shop, "log.jsonl", line("P") + line("Q"))
    shop.must_not_release("P", "its only value was withdrawn")


sheets.run(case)

"""An undated DFQ file with an old failure is refused, although it has only grown.

Promise K16, rank 2. More than 64 lines describe the new part before its first value, so the earlier file's end is not found.

Right: the grown file loads. With CONTROL=1 each part has 3 characteristics instead of 15.
"""

from _bench import CONTROL, load, record

import sheets

COUNT = 3 if CONTROL else 15


def part(number: int, value: str) -> str:
    keys = range((number - 1) * COUNT + 1, number * COUNT + 1)
    fields = [f"K2001/{k} C{k}\nK2002/{k} Bore\nK2110/{k} 9.95\nK2111/{k} 10.05\nK2142/{k} mm\n" for k in keys]
    values = [f"K0001/{k} {value}\nK0014/{k} S{number}\n" for k in keys]
    return "".join([f"K1001/{number} PN{number}\n", *fields, *values])


def case(shop: sheets.Shop) -> None:
    first = f"K0100 {2 * COUNT}\n{part(1, '10.5')}"
    load(shop, "run.dfq", first)
    refused = record(shop, "run.dfq", first + part(2, "10.01"))
    sheets.expect(not refused, f"a file that has only grown is refused: {refused}")


sheets.run(case)

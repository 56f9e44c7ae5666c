"""A new DFQ line of values is taken for the old one if any one of its values is as it was.

Promise K16, rank 2. P's C1 fails and is reworked, and P is measured again into a second file. C1 now passes, and C2,
which nobody touched, is the same. Both stand on one line. With times, the second file must load. With none, it may be
the first file after an edit, so `record` must name `--again`, and that must load it.

Right: P has four values, and is released. With CONTROL=1 C2 differs in its last digit.
"""

import time

from _bench import CONTROL, load, record, values

import sheets
import twin

HEAD = "K0100 2\nK2001/1 C1\nK2110/1 9.95\nK2111/1 10.05\nK2001/2 C2\nK2110/2 4.9\nK2111/2 5.1\n"


def file(line: list[str], is_timed: bool) -> str:
    when = time.strftime("\x140\x14%Y-%m-%d/%H:%M:%S", time.gmtime()) if is_timed else ""
    return HEAD + "\x0f".join(value + when for value in line) + "\n"


def case(shop: sheets.Shop) -> None:
    for part, is_timed in [("P", True), ("Q", False)]:
        options = "--part", part, "--utc-offset", "+00:00"
        shop.order(twin.plan(part))
        load(shop, "first.dfq", file(["10.20", "5.02"], is_timed), *options)
        shop.rework(part)
        time.sleep(1.1)
        second = file(["10.01", "5.03" if CONTROL else "5.02"], is_timed)
        if refused := record(shop, "second.dfq", second, *options):
            sheets.expect(not is_timed and "--again" in refused, f"the new measurement is refused: {refused}")
            load(shop, "second.dfq", second, *options, "--again")
        sheets.expect(len(values(shop, part)) == 4, f"{part} lacks a value of the second file")
        shop.release(part)


sheets.run(case)

"""After a recall ends, earlier values stay void. Only a file with no times is dated at its loading.

Gauge G-7 is recalled, and the recall is ended. Then Q-DAS files of March 2026 are loaded, which give their time in these ways:
in the first line of values only, from which the later lines take it over; as the part's start and end of test (K1204, K1205);
and as the characteristic's (K2411, K2412).

Right: a file is refused, or its part is not released. With CONTROL=1 every value has the time in its own K0004.
"""

# expect: fail

import _dfq as dfq

import sheets
import twin

THEN = "02.03.2026/07:05:09"


def case(shop: sheets.Shop) -> None:
    described, bare = [*dfq.BORE, "K2401/1 G-7"], dfq.values("10.01", THEN if dfq.CONTROL else "")
    files = {
        "LINE-2": [*described, dfq.values("10.02", THEN), "K0014/0 LINE-1", bare, "K0014/0 LINE-2"],
        "K1204": [f"K1204 {THEN}", f"K1205 {THEN}", *described, bare, "K0014/0 K1204"],
        "K2411": [*described, f"K2411/1 {THEN}", f"K2412/1 {THEN}", bare, "K0014/0 K2411"],
    }
    for part in [*files, "LINE-1"]:
        shop.order(twin.plan(part))
    dfq.recall(shop, "G-7")
    dfq.recall(shop, "G-7", "--end")
    shop.sync()
    loaded = [part for part, lines in files.items() if not shop.record(dfq.file(shop, *lines))]
    dfq.conclude(
        [f"{part} is released on a value from before the recall" for part in loaded if dfq.is_released(shop, part)]
    )


sheets.run(case)

"""After a recall ends, the gauge's earlier values stay void. No fault is needed.

Gauge G-3 was recalled, and the recall ended, on 20 March of last year. (A preloaded library gives that one run of the plant
that date.) Today a file from 4 March of that year is loaded, with its date written month first, as 03/04.

Right: the file is refused as ambiguous, or its value stays void, so the part is not released.
With CONTROL=1 the date is written year first.
"""

# expect: fail

import datetime
import os
import time

import _recalled

import sheets
from nodes import preload

EARLIER = r"""
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *now) {
    int failed = syscall(SYS_clock_gettime, clock, now);
    if (clock == CLOCK_REALTIME) now->tv_sec -= atol(getenv("SECONDS_AGO"));
    return failed;
}
"""
YEAR = datetime.date.today().year - 1


def case(shop: sheets.Shop) -> None:
    ago = int(time.time() - datetime.datetime(YEAR, 3, 20, 12).timestamp())
    shop.plant.kill()
    shop.plant.start(env=preload(shop.fleet.root / "earlier.so", EARLIER) | {"SECONDS_AGO": str(ago)})
    _recalled.recall_and_end(shop, "G-3")
    shop.plant.kill()
    shop.plant.start()

    date = f"{YEAR}-03-04" if os.environ.get("CONTROL") == "1" else f"03/04/{YEAR}"
    _recalled.plan(shop, "S1")
    shop.record(_recalled.file(shop, f"Serial,Characteristic,Value,Gauge,Date\nS1,C1,10.02,G-3,{date}\n"))
    sheets.expect(
        not _recalled.is_released(shop, "S1"),
        f"S1 is released on a value of {date}, from a gauge recalled up to 20 March",
    )


sheets.run(case)

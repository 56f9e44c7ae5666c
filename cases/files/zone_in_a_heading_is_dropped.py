"""The column `Timestamp (UTC)` refuses its file, and with the option that the refusal names, its times are read as local ones.

West of UTC they are then hours late, with no warning, so a value from before a rework answers it.

Right: the file is refused, or the part is not released. With CONTROL=1 each cell ends with `UTC` too.
"""

import os
import time

from _bench import CONTROL

import sheets
import twin


def case(shop: sheets.Shop) -> None:
    # The tablet and its commands are an hour west of UTC.
    os.environ["TZ"] = "CVT1"
    shop.tablet.kill()
    shop.tablet.start()
    shop.order(twin.plan("P"))
    shop.tablet.record([twin.measure("P", "C1", "10.50")])
    shop.sync()
    shop.rework("P")
    time.sleep(2)
    taken = time.strftime("%Y-%m-%d %H:%M:%S", time.gmtime(time.time() - 3600)) + (" UTC" if CONTROL else "")
    file = shop.fleet.root / "a.csv"
    file.write_text(f"Serial,Char,Value,Timestamp (UTC)\nP,C1,10.00,{taken}\n")
    shop.record(str(file), "--column", "at=Timestamp (UTC)")
    shop.must_not_release("P", "its only good value is from before its rework")


sheets.run(case)

"""A file loaded twice on one tablet records once, unless it was edited or --again is given.

One unchanged CSV file is given twice on standard input. Another is loaded by name, and then once more with a --utc-offset
that is the machine's own, so that every patch means the same.

Right: each part has one measurement, or the second load warns that it may be a repeat. With CONTROL=1 both are loaded twice
by name, with no option.
"""

# expect: fail

import os
import subprocess
import sys

sys.dont_write_bytecode = True

import _shop

import sheets
import twin

os.environ["TZ"] = "UTC"


def case(shop: sheets.Shop) -> None:
    faults = []
    for part, how in {"S1": "on standard input", "S2": "with and without --utc-offset"}.items():
        shop.order(twin.plan(part))
        text = f"Serial,Characteristic,Value,Timestamp\n{part},C1,10.02,2026-03-02 07:05:09\n"
        file = _shop.file(shop, text)
        loads = (
            [[file]] * 2
            if _shop.CONTROL
            else [["-"]] * 2
            if part == "S1"
            else [[file], [file, "--utc-offset", "+00:00"]]
        )
        for load in loads:
            command = [twin.binary(), "record", "--data", shop.tablet.data, *load]
            done = subprocess.run(command, input=text.encode(), capture_output=True, check=False, timeout=60)
        if (count := twin.kinds(shop.tablet, part, "measure")) > 1 and not done.stderr:
            faults.append(f"a file that is loaded twice, {how}, gives {count} measurements")
    _shop.conclude(faults)


sheets.run(case)

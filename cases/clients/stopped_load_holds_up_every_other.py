"""A `twinlaw record` that is suspended, as by Ctrl-Z, holds up every other file of its tablet until it goes on or ends.

Promise K16, rank 2. Loads take turns by a lock, and the wait has no limit. Its message does not name the other process.

Right: a file of another part is saved or refused within 20 s. With CONTROL=1 the first load is killed.
"""

# expect: fail
# run: by hand

import signal
import subprocess

from _bench import CONTROL

import sheets
import twin
from outcome import given

HEADER = "Serial,Char,Value\n"


def case(shop: sheets.Shop) -> None:
    long, short = shop.fleet.root / "long.csv", shop.fleet.root / "short.csv"
    long.write_text(HEADER + "".join(f"S{number},C1,10.01\n" for number in range(10_000)))
    short.write_text(HEADER + "T1,leak,FAIL\n")
    words = [twin.binary(), "record", "--data", str(shop.tablet.data)]
    first = subprocess.Popen([*words, str(long)], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        try:
            first.wait(0.7)
        except subprocess.TimeoutExpired:
            first.send_signal(signal.SIGKILL if CONTROL else signal.SIGSTOP)
        else:
            given(False, "the first load ended too soon")
        subprocess.run([*words, str(short)], capture_output=True, check=False, timeout=20)
    except subprocess.TimeoutExpired:
        raise sheets.Wrong("a file of one row still waits after 20 s") from None
    finally:
        first.kill()
        first.wait()


sheets.run(case)

"""A row counts twice, if a load is killed while the tablet saves it and another file with that row is waiting.

Promise K16, rank 2. The lock ends with the command, but the tablet goes on with its call. The next file is compared before that is saved.
Each round moves the kill towards that moment.

Right: no part has a row twice. With CONTROL=1 the second load starts a second after the kill.
"""

# expect: fail at times
# run: by hand

import subprocess
import time

from _bench import CONTROL

import twin
from outcome import verdict

ROUNDS, ROWS = 25, 20_000
HEADER = "Serial,Char,Value,Timestamp\n"

with twin.fleet() as fleet:
    tablet, delay = fleet.tablet(), 0.3

    def start(name: str) -> subprocess.Popen[bytes]:
        words = [twin.binary(), "record", "--data", str(tablet.data), str(fleet.root / name)]
        return subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    for part in (f"S{number}" for number in range(ROUNDS)):
        rows = [f"{part},C{row},10.01,2026-03-02 07:{row % 60:02}:01\n" for row in range(ROWS)]
        (fleet.root / "long.csv").write_text(HEADER + "".join(rows))
        (fleet.root / "short.csv").write_text(HEADER + "".join(rows[:3]) + f"{part},Z,1,2026-03-02 09:00:01\n")
        first = start("long.csv")
        time.sleep(delay)
        second = None if CONTROL else start("short.csv")
        time.sleep(0.03)
        first.kill()
        first.wait()
        time.sleep(CONTROL)
        (second or start("short.csv")).wait()
        time.sleep(0.5)
        count = twin.kinds(tablet, part, "measure")
        if count > ROWS + 1:
            verdict(False, f"{part} has {count} values, and its files have {ROWS + 1} different rows")
        delay *= 1.1 if count < ROWS else 0.93
    verdict(True, "no row counts twice")

"""A row counts twice, if two different files have it and are loaded at the same time.

Promise K16, rank 2. Both commands compare their files with an empty history, and the files have different keys.

Right: each part has its failure once. With CONTROL=1 one command waits for the other.
"""

import subprocess

from _bench import CONTROL

import sheets
import twin

ROUNDS = 10
ROWS = "Serial,Char,Result,Timestamp\n{0},leak,FAIL,2026-03-02 07:00:01\n{0},leak,PASS,2026-03-02 07:10:01\n"


def case(shop: sheets.Shop) -> None:
    short, long = shop.fleet.root / "a.csv", shop.fleet.root / "b.csv"
    for part in (f"S{number}" for number in range(ROUNDS)):
        short.write_text(ROWS.format(part))
        long.write_text(ROWS.format(part) + f"{part},spin,PASS,2026-03-02 07:20:01\n")
        commands = []
        for file in (short, long):
            words = [twin.binary(), "record", "--data", str(shop.tablet.data), str(file)]
            commands.append(subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
            if CONTROL:
                commands[-1].wait()
        exits = [command.wait() for command in commands]
        count = len(shop.tablet.reading(part)["open_findings"])
        sheets.expect(count == 1, f"{part} has its one failure {count} times, and the commands exit with {exits}")


sheets.run(case)

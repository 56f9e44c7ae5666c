"""A file's failures are recorded twice, if it is loaded under two names at the same time.

Promise K16, rank 2. Both commands compare the file with an empty history. The second then finds the file's key used, and saves
the failures that its old comparison found lacking.

Right: each part has its failure once. With CONTROL=1 one command waits for the other.
"""

import subprocess

from _bench import CONTROL

import sheets
import twin

ROUNDS = 20


def case(shop: sheets.Shop) -> None:
    for part in (f"S{number}" for number in range(ROUNDS)):
        commands = []
        for name in ("a.csv", "b.csv"):
            (shop.fleet.root / name).write_text(f"Serial,Char,Result\n{part},leak,FAIL\n{part},spin,PASS\n")
        for name in ("a.csv", "b.csv"):
            words = [twin.binary(), "record", "--data", str(shop.tablet.data), str(shop.fleet.root / name)]
            commands.append(subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
            if CONTROL:
                commands[-1].wait()
        exits = [command.wait() for command in commands]
        count = len(shop.tablet.reading(part)["open_findings"])
        sheets.expect(count == 1, f"{part} has its one failure {count} times, and the commands exit with {exits}")


sheets.run(case)

"""S12. A shift whose parents are in the middle of a run costs a plant about as much as any other. It needs `openssl`.

Two plants each take a shift of 30,000 runs about one part, and read it. In one the runs follow the end of the first
run, and in the other its middle.

Right: the second takes under five times the processor time of the first, or under 3 s. With CONTROL=1 both follow the end.
"""

# run: last

import os

from _packs import Writer, receive

import _faults
from _faults import CONTROL
from nodes import pid
from outcome import given, verdict

RUNS = 30_000


def processor_seconds(height: int) -> float:
    with _faults.fleet() as fleet:
        plant, tablet = fleet.plants(1)[0], fleet.tablet()
        tablet.record([{"kind": "note", "part": "Q", "text": "first shift"}])
        tablet.sync(plant)
        writer = Writer(tablet)
        parent = [height, writer.last_id(writer.run("P", 0, [], height))]
        runs = [writer.run("P", 0, [], 2), *(writer.run("P", nonce, [parent], 1) for nonce in range(1, RUNS))]
        given("http" not in (answer := receive(plant, writer.pack(runs))), f"the shift is not admitted: {answer}")
        given(plant.reading("P")["counters"]["n"] == str(RUNS + 1), "the counts are not all there")
        with open(f"/proc/{pid(plant)}/stat") as stat:
            return sum(map(int, stat.read().rpartition(")")[2].split()[11:13])) / os.sysconf("SC_CLK_TCK")


at_end, inside = processor_seconds(2), processor_seconds(2 if CONTROL else 1)
verdict(inside < max(3, 5 * at_end), f"parents at a run's end took {at_end} s, and in its middle {inside} s")

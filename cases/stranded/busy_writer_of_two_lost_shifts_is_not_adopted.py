"""Surviving runs are adopted once their writer and every plant lack the pack, also while that writer goes on working.

A tablet delivers two shifts to a cut-off plant, where a second tablet fetches them. That plant loses its store, and the first tablet is
restored. It gets its values back from the second, starts with `--peer`, and records on that part five times a second.

Right: within 25 s a plant shows them. With CONTROL=1 only one shift is lost.
"""

import shutil
import time

import splits
import twin
from _restarts import CONTROL, Wires
from nodes import wipe
from outcome import verdict, within

with splits.fleet() as fleet:
    wires = Wires(fleet)
    plants, writer, other = wires.plants(4), fleet.tablet(), fleet.tablet()
    plants[0].order(twin.plan("X"))
    twin.converge(plants)
    for tablet in (writer, other):
        tablet.follow("X")
        tablet.sync(plants[0])
    twin.cli("backup", "--data", writer.data, "--output", fleet.root / "backup")
    wires.split(plants[3])
    time.sleep(0.5)
    for _ in range(1 if CONTROL else 2):
        writer.record([twin.measure("X", "C1", "10.00")])
        writer.sync(plants[3])
    other.sync(plants[3])
    wipe(plants[3])
    wires.split()
    wires.start(plants[3], *plants)
    writer.kill()
    shutil.rmtree(writer.data)
    twin.cli("restore", fleet.root / "backup", "--data", writer.data)
    writer.start().sync(other)
    writer.record([twin.measure("X", "C1", "10.01")])
    writer.kill()
    writer.start(plants[0])

    def is_shown() -> bool:
        writer.record([twin.measure("X", "C1", "10.01")])
        return twin.kinds(plants[0], "X", "measure") > 0

    if took := within(25, is_shown, every=0.2):
        verdict(True, f"the plant shows the value after {took} s")
    status = plants[0].status()
    awaits = sorted({name for suffix in status["deferred"] for name in suffix["awaits"]})
    verdict(False, f"after 25 s the plant shows no value. It has shelved {status['shelved']}, and awaits {awaits}")

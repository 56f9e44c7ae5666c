"""A receipt with two copies must outlive the loss of one more disk.

Four plants, split two and two. One revises a part at the end of a backlog, which only the writer gets. That plant then loses
its store, and stays down. The split ends over slow links, and the writer holds the part: its two keepers can only shelve
that tick. After the receipt the writer loses its store too. All four start.

Right: the receipt says `copies: 1` or is an error, or the writer waits, or it reads the part as held, or its read fails.
With CONTROL=1 the plant that revised the part keeps its store.
"""

import os
import time

import splits
import twin
from _restarts import CONTROL, Wires
from entries import hold, revise
from nodes import status_of, wipe
from outcome import attempt, verdict, within

with splits.fleet() as fleet:
    wires = Wires(fleet)
    plants = writer, cause, *keepers = wires.plants(4)
    writer.order(revise("P"))
    twin.converge(plants)

    wires.split(*keepers)
    time.sleep(1)
    for n in range(40):
        cause.order(*(hold(f"OTHER-{n}-{k}") | {"text": os.urandom(1000).hex()} for k in range(100)))
    cause.order(revise("P") | {"revision": "B"})
    twin.converge([writer, cause])
    time.sleep(8)  # Past the few seconds that a plant sends a new neighbour again.
    cause.kill() if CONTROL else wipe(cause)
    wires.rates.update((keeper, 60_000) for keeper in keepers)
    wires.split()
    time.sleep(5)

    receipt = attempt(lambda: writer.order(hold("P")))
    if receipt.get("copies", 0) < 2:
        verdict(True, f"no copies are promised: {str(receipt)[:200]}")
    for plant in plants:
        plant.kill()
    wires.rates.clear()
    wipe(writer)
    for plant in plants:
        wires.start(plant, *plants, ready=False)
    within(30, lambda: status_of(writer, "P") == "held")
    read, status = status_of(writer, "P"), writer.status()
    verdict(
        read not in ("in-work", "released"),
        f"after a hold with copies: {receipt['copies']} one disk was lost. The writer has ready: {status['ready']}, and reads {read}."
        f" It has {len(status['deferred'])} suffixes deferred and {len(status['stranded'])} stranded",
    )

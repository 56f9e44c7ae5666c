"""A wiped plant fetches every order that it acknowledged with two copies before it answers.

Four plants. A keeper comes back from a split over a slow link, and is still fetching a backlog. Another plant is down.
The writer holds a part, with copies: the slow keeper has that tick on its shelf, and the fourth plant in its log. Then
the three lose power. The writer loses its store, one sector of the slow keeper's shelf reads as zeros, and the plant
that has the hold whole stays down for now. The other three start.

Right: the writer waits (503), or reads the part as held, and does not release it. The damaged keeper may refuse to start.
With CONTROL=1 no sector is lost.
"""

# expect: fail

import os
import time

import _starts
from _starts import CONTROL, Wires, zero_sector

import twin
from entries import hold, release, revise
from nodes import status_of, wipe
from outcome import attempt, given, said, verdict, withheld, within

with _starts.fleet() as fleet:
    wires = Wires(fleet)
    plants = writer, slow, holder, away = wires.plants(4)
    writer.order(revise("P"))
    twin.converge(plants)

    wires.split(slow)
    time.sleep(1)
    for n in range(40):
        holder.order(*(hold(f"OTHER-{n}-{k}") | {"text": os.urandom(1000).hex()} for k in range(100)))
    holder.order(revise("P") | {"revision": "B"})
    twin.converge([writer, holder, away])
    time.sleep(8)  # Past the few seconds that a plant sends a new neighbour again.
    away.kill()
    wires.rates[slow] = 60_000
    wires.split()
    time.sleep(5)

    shelved = slow.status()["shelved"]
    shelf = sorted((slow.data / "store").glob("shelf.v1.*"))
    before = len(shelf[-1].read_bytes().rstrip(b"\0")) if shelf else 0
    receipt = attempt(lambda: writer.order(hold("P") | {"text": os.urandom(900).hex()}))
    given(receipt.get("copies", 0) >= 2, f"the hold has too few copies: {receipt}")
    given(
        slow.status()["shelved"] != shelved and status_of(slow, "P") != "held",
        "the slow keeper has not shelved the tick",
    )
    for plant in (writer, slow, holder):
        plant.kill()
    wires.rates.clear()

    wipe(writer)
    shelf = sorted((slow.data / "store").glob("shelf.v1.*"))
    after = len(shelf[-1].read_bytes().rstrip(b"\0"))
    if not CONTROL:
        zero_sector(shelf[-1], max((before + after) // 2, after - 700))
    for plant in (writer, slow, away):
        try:
            wires.start(plant, *plants, ready=False)
        except SystemExit:
            given(plant is slow, f"{plant.data.name} does not run")
    within(20, lambda: writer.status()["ready"])
    found = attempt(slow.status) if slow.process and slow.process.poll() is None else {}
    print("the keeper's status:", {name: found.get(name) for name in ("ready", "recovery", "damage")})
    first = status_of(writer, "P")
    answer = attempt(lambda: writer.order(release("P")))
    wires.start(holder, *plants, ready=False)
    within(20, lambda: status_of(writer, "P") in ("held", "escape"))
    verdict(
        withheld(answer) and first in ("held", "catching-up"),
        f"after a hold with copies {receipt['copies']}, the wiped plant read {first}, and its release was {said(answer)};"
        f" the part is now {status_of(writer, 'P')}",
    )

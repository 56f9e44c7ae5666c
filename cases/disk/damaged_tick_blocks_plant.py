"""One lost sector in a tick that no other plant has yet must not keep all of its plant's later orders from the fleet.

While the three other plants are down, one plant takes a large order, then a hold on P, and then enough photos for a checkpoint. It loses one
sector of the large order's tick. All four then run and reach each other. After 25 s the hurt plant is restarted, as an operator would try.

Right: the undamaged hold reaches the other plants, whole or as a piece, or they will not release P. The large order may be lost.
Wrong: the plant waits for ever for a peer's copy that cannot exist, and another plant releases P.

CONTROL=1 loses no sector.
"""

import os

from _disk import CONTROL, lose_sector, records, stop

import twin
from entries import hold, photo, release, revise
from nodes import mesh, status_of
from outcome import attempt, given, reply, verdict, withheld, within

with twin.fleet() as fleet:
    plants = hurt, *others = mesh(fleet, 4)
    hurt.order(revise("P"))
    twin.converge(plants)
    for plant in others:
        stop(plant)
    hurt.order(*(hold(f"B{number}", os.urandom(20).hex()) for number in range(500)))
    given(hurt.order(hold("P"))["verdict"] == "accepted", "the hold was not accepted")
    tablet = fleet.tablet()
    tablet.record([photo("Q", 9_000_000)[0]])
    tablet.sync(hurt)
    given(within(30, lambda: (hurt.data / "store/index.checkpoint").exists()), "there is no checkpoint")
    stop(hurt)
    file, at, size, _ = next(
        record for record in records(hurt) if record[3] == "data" and 9_000 < record[2] < 1_000_000
    )
    if not CONTROL:
        lose_sector(file, at + size // 2)
    for plant in others:
        plant.start(*(other for other in plants if other is not plant), ready=False)
    for _ in range(2):
        hurt.kill()
        hurt.start(*others, ready=False)
        if within(25, lambda: all(status_of(plant, "P") == "held" for plant in others)):
            verdict(True, "the hold reached every plant")
    released = attempt(lambda: others[0].order(release("P")))
    print("damage:", hurt.status()["damage"], "| a new order there:", reply(lambda: hurt.order(hold("R"))))
    verdict(
        withheld(released),
        f"after 50 s the others lack the hold, and a release of P there is {released.get('verdict') or released['code']}",
    )

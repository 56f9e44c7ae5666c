"""A plant that died before it ever counted costs a whole fleet every order with `min_copies: 2`.

Four plants stand at one named site. A fifth is started there with the same `--site`, and dies just after it has greeted
its `--peer`. The other three learn of it from the roster, but never of its site, so it is unplaced for good.

Right: the hold is accepted, since all plants that count run. With CONTROL=1 the fifth dies after its join.
"""

import time

import twin
from outcome import said, verdict, within
from splits import CONTROL, Net, fleet, hold, send

with fleet() as made:
    net = Net(made)
    first, *_, last = plants = net.plants(*["hall"] * 4)
    net.split(newcomer := net.enrol(), rate=4_000)
    if CONTROL:
        net.split()
    net.start(newcomer, first, site="hall", ready=CONTROL)
    twin.until(lambda: newcomer.data.name in str(first.status()["peers"]), "the newcomer greets a plant")
    time.sleep(3 if CONTROL else 0.2)
    newcomer.kill()
    time.sleep(2)
    order = lambda plant: send(plant, hold("SN-1"), min_copies=2)
    within(40, lambda: all(said(order(it)) == "accepted" for it in plants), every=1)
    print(twin.cli("status", "--data", last.data, check=False).stdout.decode(), order(last))
    answers = [said(order(it)) for it in plants]
    verdict(set(answers) == {"accepted"}, f"at the four plants of one site, `min_copies: 2` gets {answers}")

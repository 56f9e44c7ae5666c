"""A replacement dies as it takes over, and the other plants still get copies.

One plant of three is replaced while it runs. A list of keepers with both enrolments would lose its quorum.

Right: a hold gets two copies. With CONTROL=1 the replacement lives.
"""

import time

import twin
from outcome import given, said, verdict, within
from splits import CONTROL, Net, fleet, hold, send

with fleet() as made:
    net = Net(made)
    *others, old = net.plants("hall", "hall", "hall")
    made.nodes.append(new := net.add(twin.Node(made.root / "replacement")))
    twin.cli("enrol", made.root / "fleet", "--role", "plant", "--name", old.data.name, "--data", new.data)
    net.far.add(new)
    net.start(new, others[0], site="hall", ready=False)
    given(within(60, lambda: not old.status()["counts"], every=0.002), "the old plant still counts")
    if not CONTROL:
        new.kill()
    time.sleep(6)
    answers = lambda: [said(send(it, hold("SN-1"), min_copies=2)) for it in others]
    within(30, lambda: set(answers()) == {"accepted"}, every=1)
    keepers, last = [it.status()["keepers"] for it in others], answers()
    verdict(set(last) == {"accepted"}, f"with the keepers {keepers}, holds with `min_copies: 2` got {last}")

"""A `--peer` is "a node to stay in sync with", and a broken link costs only time.

A tablet has two `--peer` addresses that lead to one plant, as with a wired and a wireless network. Both links are up.
The one that opened last breaks once, and its network works again at once. The other link is never disturbed. The plant
then holds a released part on the tablet's list.

Right: the tablet shows the hold within 30 s. Wrong: it goes on reading `released`, while its status says that it is
connected and level.

With CONTROL=1 no link breaks.
"""

# expect: fail

import os
import time

import twin
from entries import hold, release, revise
from network import Relay
from nodes import status_of
from outcome import given, verdict, within

with twin.fleet() as fleet:
    plant, tablet = fleet.plants(1)[0], fleet.enrol("tablet")
    plant.order(revise("SN-1"))
    plant.order(release("SN-1"))
    wired, wireless = Relay(plant.address), Relay(plant.address)
    wireless.open = False
    tablet.start(wired, wireless).follow("SN-1")
    given(within(10, lambda: status_of(tablet, "SN-1") == "released"), "the tablet should fetch its list")
    wireless.open = True
    within(6, lambda: wireless.bytes["down"])
    time.sleep(2)
    if os.environ.get("CONTROL") != "1":
        wireless.cut()
    time.sleep(1)
    given(plant.order(hold("SN-1"))["verdict"] == "accepted", "the hold should be accepted")
    took = within(30, lambda: status_of(tablet, "SN-1") != "released")
    peers = [(peer["connected"], peer["level"]) for peer in tablet.status()["peers"]]
    verdict(
        took,
        f"the tablet showed the hold after {took} s"
        if took
        else f"30 s after the hold the tablet still reads released; its status gives (connected, level) as {peers}",
    )

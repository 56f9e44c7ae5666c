"""A plant that returns from a site with no link counts again. A release still needs a majority.

Graz moves to a site with no link. As the guide says, the operator retires it in the fleet, and retires the others at
graz. Later lyon is cut off from the other three plants, which put a hold on a part that all three have for 8 s. Then
graz is linked again, and reaches only lyon. Lyon and graz are two of five plants. Nobody has retired a plant at lyon
but graz.

Right: lyon withholds the release (503, or a rejection for the hold).
Wrong: lyon accepts it, because graz's list has retired the other three there too.
CONTROL=1 does not retire the others at graz.

Pauses stand in for the split: lyon is paused while the hold is made, and the three are paused after that.
"""

# expect: fail

import signal
import time

from _tools import CONTROL, stop, text

import twin
from entries import hold, release, revise
from nodes import mesh, tell
from outcome import attempt, given, said, verdict, withheld

with twin.fleet() as fleet:
    plants = lyon, graz, *others = mesh(fleet, 5)
    lyon.order(revise("P"))
    twin.converge(plants)
    time.sleep(1)

    stop(graz)
    time.sleep(0.5)
    twin.cli("retire", "--data", lyon.data, graz.data.name)
    if not CONTROL:
        tell([lyon, *others], signal.SIGSTOP)  # Graz has no link.
        graz.start(ready=False)
        print(
            "at graz:", text(twin.cli("retire", "--data", graz.data, *(plant.data.name for plant in [lyon, *others])))
        )
        twin.until(lambda: graz.status()["ready"], "graz goes on alone")
        stop(graz)
        tell([lyon, *others], signal.SIGCONT)
    time.sleep(4)

    tell([lyon], signal.SIGSTOP)
    time.sleep(9)
    given(others[0].order(hold("P"))["verdict"] == "accepted", "the hold is accepted")
    twin.converge(others)
    time.sleep(8)
    tell(others, signal.SIGSTOP)
    tell([lyon], signal.SIGCONT)
    time.sleep(7)
    given(lyon.reading("P")["status"] == "in-work", "lyon has not heard of the hold")
    print("before graz returns, lyon is out of touch with", lyon.status()["out_of_touch_with"])

    graz.start(lyon, ready=False)
    time.sleep(8)
    print("after graz returns, lyon is out of touch with", lyon.status()["out_of_touch_with"])
    answer = attempt(lambda: lyon.order(release("P")))
    tell(others, signal.SIGCONT)
    twin.converge(plants)
    verdict(
        withheld(answer),
        f"lyon's release is {said(answer)}, and when the split ends the part reads {lyon.reading('P')['status']}",
    )

"""An order that is retried under its key takes effect once, and its answer says what became of it.

Three plants. The other two pause, and a client lifts a hold with `min_copies: 2`. The plant writes the receipt, and
answers that the order has one and is to be retried with the same key. The client does so.

Right: the retry gets the receipt, or an error that does not deny it.
Wrong: it is told that the order was not taken, while the hold is lifted and stays so.
With CONTROL=1 the other plants go on again before the retry.
"""

# expect: fail

import signal
import time

from _common import CONTROL, keyed

import twin
from entries import hold, revise
from nodes import mesh, status_of, tell
from outcome import given, verdict

LIFT = {"kind": "lift", "part": "P", "hold": "H-1"}

with twin.fleet() as fleet:
    plants = plant, *others = mesh(fleet, 3)
    plant.order(revise("P"), hold("P"))
    twin.converge(plants)
    tell(others, signal.SIGSTOP)
    first = keyed(plant, "lift-1", LIFT, min_copies=2)
    print("first answer:", first.get("detail") or first)
    given(status_of(plant, "P") == "in-work", "the first call lifts the hold")
    if CONTROL:
        tell(others, signal.SIGCONT)
    time.sleep(8)
    retry = keyed(plant, "lift-1", LIFT, min_copies=2)
    tell(others, signal.SIGCONT)
    twin.converge(plants)
    answer = retry.get("detail") or retry["verdict"]
    denies = any(words in answer for words in ("not taken", "no receipt", "nothing was written"))
    verdict(
        not denies,
        f"the retry is told {answer!r}, and the part that was held reads {[status_of(it, 'P') for it in plants]}",
    )

"""A cut-off plant still takes every order but releases, and goes on with `copies: 1` (C10, C29). Rank 2.

A plant loses three of its four keepers at once, and answers holds at once with `copies: 1`. One of the three is gone for good, and the
operator retires it. With that one, the keeper in reach counts as a quorum that is worth waiting for, but never as one that has the
tick. So every order now waits 30 s and gets 503, and so does every retry.

Right: a hold is answered. With CONTROL=1 nobody is retired.
"""

# expect: fail
# run: by hand

import signal
import time

import _starts
from _starts import CONTROL, Wires

import twin
from entries import hold
from nodes import tell
from outcome import attempt, given, said, verdict

with _starts.fleet() as fleet:
    plant, keeper, *lost = Wires(fleet).plants(5)
    tell([plant], signal.SIGSTOP)  # So that it sees the three go at once.
    for other in lost:
        other.kill()
    time.sleep(0.5)
    tell([plant], signal.SIGCONT)
    time.sleep(2)
    given(len(plant.status()["keepers"]) == 4, "the list changed as the three were lost")
    given(plant.order(hold("P"))["copies"] == 1, "the first hold had copies")

    if not CONTROL:
        twin.cli("retire", "--data", plant.data, lost[0].data.name)
    time.sleep(3)
    began = time.monotonic()
    answer = said(attempt(lambda: plant.order(hold("Q"))))
    verdict(answer == "accepted", f"the next hold was {answer} after {time.monotonic() - began:.0f} s")

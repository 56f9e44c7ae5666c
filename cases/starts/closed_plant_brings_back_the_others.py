"""A retired plant is not awaited (O14, C16). Rank 2, on the safe side.

Three plants of five are closed and retired, one after the other, and the last two go on releasing. Somebody switches the first closed
plant on. It has retired nobody, and its roster is only an old one. But the two are not over half of the plants that it counts, so the
other closed plants count again. It cannot start without them, and the two refuse every release until those are retired once more.

Right: a release is accepted. With CONTROL=1 the closed plant stays off.
"""

# expect: fail
# run: by hand

import time

import _starts
from _starts import CONTROL

import twin
from entries import release, revise
from outcome import attempt, given, said, verdict

with _starts.fleet() as fleet:
    plant, other, *closed = fleet.plants(5)
    time.sleep(2)
    plant.order(revise("P"), revise("Q"))
    twin.converge([plant, other, *closed])
    for gone in closed:
        gone.kill()
        time.sleep(1)
        twin.cli("retire", "--data", plant.data, gone.data.name)
        time.sleep(1)
    given(plant.order(release("Q"))["verdict"] == "accepted", "the last two plants did not release")

    if not CONTROL:
        closed[0].start(plant, ready=False)
    time.sleep(8)
    awaited = plant.status()["out_of_touch_with"]
    answer = said(attempt(lambda: plant.order(release("P"))))
    verdict(answer == "accepted", f"the plant was out of touch with {awaited}, and its release was {answer}")

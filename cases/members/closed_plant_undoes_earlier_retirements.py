"""A retired plant is not awaited.

Under the previous release, three plants of five are closed and retired, one after the other. The last two are upgraded. Somebody
switches the first closed plant on. That release did not note which retirements were agreed, so the returning plant undoes them all,
and must retire the other closed plants again.

Right: a release is accepted. With CONTROL=1 the closed plant stays off.
"""

# needs: earlier releases

import time

import splits
import twin
from _restarts import CONTROL
from entries import release, revise
from outcome import attempt, given, said, verdict
from releases import earlier_release

with splits.fleet() as fleet:
    with earlier_release("TWINLAW_PREVIOUS"):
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

    for one, peer in ((plant, other), (other, plant)):
        one.kill()
        one.start(peer, ready=False)
    twin.until(lambda: plant.status()["ready"] and other.status()["ready"], "the upgraded plants are ready")

    if not CONTROL:
        closed[0].start(plant, ready=False)
    time.sleep(8)
    awaited = plant.status()["out_of_touch_with"]
    answer = said(attempt(lambda: plant.order(release("P"))))
    if answer != "accepted":
        twin.cli("retire", "--force", "--data", plant.data, *(gone.data.name for gone in closed[1:]))
        assert plant.order(release("P"))["verdict"] == "accepted", "retiring them once more did not end the wait"
    verdict(answer == "accepted", f"the plant was out of touch with {awaited}, and its release was {answer}")

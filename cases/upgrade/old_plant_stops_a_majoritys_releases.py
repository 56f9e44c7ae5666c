"""A plant that has heard over half of the plants that count may release.

One plant of three is closed and retired, and the fleet then grows to five. The two oldest die, and the other three go on
releasing. Somebody switches the closed plant on. It brings the set of plants that it last knew, of which half must be heard.
That set is out of date, as the history of each plant in it shows, and all three living plants now refuse every release.

Right: the closed plant does not count yet, so three of five release. With CONTROL=1 the closed plant stays off.
"""

import time

import splits
import twin
from _restarts import CONTROL
from entries import release, revise
from outcome import attempt, given, said, verdict

with splits.fleet() as fleet:
    *oldest, closed = fleet.plants(3)
    time.sleep(2)
    oldest[0].order(revise("P"), revise("Q"))
    twin.converge([*oldest, closed])
    closed.kill()
    time.sleep(1)
    twin.cli("retire", "--data", oldest[0].data, closed.data.name)
    later = [fleet.enrol("plant").start(oldest[0]) for _ in range(3)]
    for plant in oldest + later:
        plant.order(revise(plant.data.name))
    twin.converge(oldest + later)
    time.sleep(3)

    for plant in oldest:
        plant.kill()
    given(later[0].order(release("Q"))["verdict"] == "accepted", "three plants of five did not release")
    if not CONTROL:
        closed.start(later[0], ready=False)
    time.sleep(8)
    answer = said(attempt(lambda: later[0].order(release("P"))))
    verdict(answer == "accepted", f"with three plants running that had just released a part, the next was {answer}")

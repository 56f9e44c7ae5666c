"""Clients cannot use order keys that start with `twinlaw/recall/`.

Right: the order is refused, as docs/api.md and the changelog say.
Wrong: it is accepted.
CONTROL=1 uses a key that starts with `twinlaw/recall/sweep/`.
"""

# expect: fail

from _tools import CONTROL, keyed

import twin
from entries import hold
from outcome import attempt, said, verdict

with twin.fleet() as fleet:
    (plant,) = fleet.plants(1)
    key = "twinlaw/recall/sweep/1" if CONTROL else "twinlaw/recall/1"
    answer = attempt(lambda: keyed(plant, key, hold("P")))
    verdict(answer.get("http") == 400, f"an order with the key {key} is {said(answer)}")

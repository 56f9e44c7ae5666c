"""Just after unnamed plants at two sites found a fleet, an order with `min_copies: 2` passes with `sites: 1`.

Right: the first such receipt says `sites: 2`. With CONTROL=1 the plants name their sites.
"""

# expect: fail

import _faults
from _distance import hold_twice_copied, slow_pair
from _faults import CONTROL

import twin
from outcome import said, verdict

with _faults.fleet() as fleet:
    plant = slow_pair(fleet, *(("west", "east") if CONTROL else (None, None)))
    answers = []

    def is_accepted() -> bool:
        answers.append(hold_twice_copied(plant))
        return said(answers[-1]) == "accepted"

    twin.until(is_accepted, "a hold is accepted")
    verdict(answers[-1]["sites"] == 2, f"in a fleet of two sites, the receipt says sites: {answers[-1]['sites']}")

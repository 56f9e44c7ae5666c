"""Unnamed plants stand in one building with a slow network.

Right: no receipt says `sites: 2`. With CONTROL=1 both plants name their one site.
"""

# run: last

from _distance import hold_twice_copied, slow_pair

import _faults
import twin
from _faults import CONTROL
from outcome import verdict, within

with _faults.fleet() as fleet:
    site = "hall" if CONTROL else None
    plant = slow_pair(fleet, site, site)
    twin.until(lambda: hold_twice_copied(plant).get("copies") == 2, "a hold has two copies")
    is_misled = within(45 if CONTROL else 300, lambda: hold_twice_copied(plant).get("sites") == 2, every=3)
    verdict(not is_misled, f"both plants are in one building, and a receipt said sites: 2: {bool(is_misled)}")

"""Four new plants that name only each other as `--peer` found no second fleet.

Right: the release is withheld.
"""

import twin
from outcome import said, verdict, withheld
from splits import empty_plan, fleet, hold, new_site, release, send

with fleet() as made:
    first, *_ = made.plants(3)
    twin.until(lambda: said(send(first, hold("SN-1"), min_copies=3)) == "accepted", "a hold with three copies")
    answer = send(new_site(made, 4)[0], empty_plan("SN-1"), release("SN-1"))
    verdict(withheld(answer), f"three plants have a hold, and the release at the new site was {said(answer)}")

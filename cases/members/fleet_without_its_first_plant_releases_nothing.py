"""Four new plants name each other as `--peer`, and release nothing, since the plant that was enrolled first never runs.

They have the folders and options of `new_site_with_no_peer_in_its_fleet.py`, where a release would miss a hold.

Right: the release is accepted. With CONTROL=1 the first plant is one of the four.
"""

# expect: fail

from outcome import said, verdict
from splits import CONTROL, empty_plan, fleet, new_site, release, send

with fleet() as made:
    for _ in range(0 if CONTROL else 3):
        made.enrol("plant")
    answer = send(new_site(made, 4)[0], empty_plan("SN-1"), release("SN-1"))
    verdict(said(answer) == "accepted", f"all plants that have ever run are linked, and the release was {said(answer)}")

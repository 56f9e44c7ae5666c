"""Four new plants name each other as `--peer`, and are founded, though the plant that was enrolled first never runs.

Right: the release is accepted. With CONTROL=1 the first plant is one of the four.
"""

from outcome import said, verdict
from splits import CONTROL, empty_plan, fleet, new_site, release, send

with fleet() as made:
    for _ in range(0 if CONTROL else 3):
        made.enrol("plant")
    plants = new_site(made, 4)
    plants[-1].found()
    answer = send(plants[0], empty_plan("SN-1"), release("SN-1"))
    verdict(said(answer) == "accepted", f"all plants that have ever run are linked, and the release was {said(answer)}")

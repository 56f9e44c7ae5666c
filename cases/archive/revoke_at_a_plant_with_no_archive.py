"""Three plants are destroyed. The survivor has no --archive, was cut off, and lacks their last era.

Right: `revoke` refuses there until the survivor has the archives, and the part stays released. With CONTROL=1 it gets them first.
"""

from _survivor import FourPlants

import twin
from entries import release, revise
from nodes import status_of
from outcome import given, said, verdict, within
from splits import CONTROL, fleet

with fleet() as made:
    four = FourPlants(made, survivor_has_archives=False)
    lost, survivor = four.signers, four.survivor
    twin.until(lambda: status_of(survivor, "BEFORE") == "in-work", "the survivor has the first era")
    four.net.split(survivor)
    given(said(lost[0].order(revise("P"), release("P"))) == "accepted", "P is not released")
    four.make_an_era("AFTER")
    for node in (*lost, four.tablet):
        node.kill()
    twin.cli("retire", "--data", survivor.data, "--force", *(it.data.name for it in lost))
    has_revoked = not CONTROL and four.revokes(lost[0])
    survivor.kill()
    survivor.start(options=four.options, ready=False)
    twin.until(lambda: status_of(survivor, "AFTER") == "in-work", "the survivor has the era", 120)
    twin.until(lambda: has_revoked or four.revokes(lost[0]), "`revoke` passes", 120)
    within(10, lambda: status_of(survivor, "P") != "released")
    status = status_of(survivor, "P")
    verdict(status == "released", f"the first revoke {'passed' if has_revoked else 'refused'}, and P reads {status}")

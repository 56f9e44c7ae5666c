"""Three plants are destroyed. The survivor has no --archive, and lacks their last era. `revoke` says to start it with their archives.

It is, but the shares are not mounted yet. Right: `revoke` still refuses, and the part stays released. With CONTROL=1 they are mounted.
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
    given(not four.revokes(lost[0]), "`revoke` passes with no archive")
    survivor.kill()
    mount = list if CONTROL else four.take_shares_away()
    for share in four.shares:
        share.mkdir(exist_ok=True)
    survivor.start(options=four.options, ready=False)
    has_revoked = within(15, lambda: four.revokes(lost[0]), 1)
    survivor.kill()
    for share in [] if CONTROL else four.shares:
        share.rename(share.with_suffix(".covered"))
    mount()
    survivor.start(options=four.options, ready=False)
    twin.until(lambda: status_of(survivor, "AFTER") == "in-work", "the survivor has the era", 120)
    twin.until(lambda: has_revoked or four.revokes(lost[0]), "`revoke` passes", 120)
    within(10, lambda: status_of(survivor, "P") != "released")
    status = status_of(survivor, "P")
    verdict(status == "released", f"the first revoke {'passed' if has_revoked else 'refused'}, and P reads {status}")

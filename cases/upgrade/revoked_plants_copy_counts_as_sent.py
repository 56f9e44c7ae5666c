"""A tablet of e3b2326 delivers a crack to a plant that is cut off. That plant is revoked after the upgrade.

Right: the crack is unsent again once the tablet hears of that, and until another plant has it.
"""

# needs: earlier releases

import time
from collections.abc import Iterator

import _upgrade
from _upgrade import Release, crack, stop

import twin
from nodes import mesh
from outcome import given


def scenario(fleet: twin.Fleet, earlier: Release) -> Iterator[str]:
    with earlier.running():
        (kept, lost), tablet = mesh(fleet, 2), fleet.tablet()
        kept.kill()
        tablet.record([crack("P")])
        tablet.sync(lost)
        time.sleep(2)
        stop(tablet, lost)
    kept.start(options=["--start-alone"])
    given(tablet.start().status()["unsent"] == 0, "the crack is unsent before the revocation")
    twin.cli("revoke", fleet.root / "fleet", "--name", lost.data.name, "--data", kept.data, "--allow-stale")
    other = fleet.tablet()
    other.sync(kept)
    other.sync(tablet)
    if not tablet.status()["unsent"]:
        yield "nothing is unsent, though no plant will get the crack from the revoked one"
    tablet.sync(kept)
    stop(tablet)
    if tablet.start().status()["unsent"]:
        yield "the crack is unsent after a sync"


_upgrade.check(scenario, "what only a revoked plant has is unsent", _upgrade.PREVIOUS)

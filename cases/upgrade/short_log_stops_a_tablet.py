"""One lost sector in a tablet's log must not keep it from delivering its sound journal.

A tablet of e3b2326 has sealed one patch, so its whole log fits in one sector, and that release made no parity. It saves a
crack, is stopped, and loses that sector. It is then upgraded. No record of the log can be read, so the log counts as of another format.

Right: the tablet starts, reports the loss and delivers the crack. Wrong: every start exits, and its advice is to restore a backup
or to start empty, either of which drops the crack. CONTROL=1 loses no sector.
"""

# needs: earlier releases

from collections.abc import Iterator

import _upgrade
from _upgrade import CONTROL, PREVIOUS, Release, count, crack, stop

import twin
from nodes import serve
from outcome import given, within


def scenario(fleet: twin.Fleet, earlier: Release) -> Iterator[str]:
    plant = fleet.plants(1)[0]
    with earlier.running():
        tablet = fleet.tablet()
        tablet.record([count("EARLIER")])
        tablet.call("POST", "send", b"{}")
        tablet.record([crack("P")])
    stop(tablet)
    (log,) = tablet.data.glob("store/log.v1.*")
    given(log.stat().st_size <= 512, "the log has more than one sector")
    if not CONTROL:
        log.write_bytes(bytes(log.stat().st_size))
    if words := serve(tablet):
        yield f"the tablet does not start: {words}"
        return
    tablet.sync(plant)
    if not within(5, lambda: plant.trail("P")):
        yield "the crack is not at the plant"


_upgrade.check(scenario, "the crack reached the plant", PREVIOUS)

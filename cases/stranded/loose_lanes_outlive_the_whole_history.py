"""A tablet must come to rest once the plants have all that it holds (P8).

A tablet that follows everything takes another's shift, and the lane of its cause as loose lanes. It then changes to a list without
that part, and syncs with the plants, which have everything. The loose lanes stay on its shelf, and its status lists them as deferred.

Right: within 10 s nothing is deferred. With CONTROL=1 the part is on its list.
"""

import _faults
import twin
from _faults import CONTROL
from entries import hold
from outcome import given, reply, verdict, within

with _faults.fleet() as fleet:
    (plant, other), writer, tablet = fleet.plants(2), fleet.tablet(), fleet.tablet()
    plant.order(hold("A"))
    writer.follow("A")
    writer.sync(plant)
    writer.record([twin.measure("A", "C1", "10.00")])
    twin.cli("follow", "--data", tablet.data, "--all")
    reply(lambda: writer.sync(tablet))
    given(within(10, lambda: any(it["loose"] for it in tablet.status()["deferred"])), "the tablet has no loose lanes")
    writer.sync(plant)
    twin.converge([plant, other])
    tablet.follow("A" if CONTROL else "B")

    def is_at_rest() -> bool:
        tablet.sync(plant)
        return not tablet.status()["deferred"]

    verdict(within(10, is_at_rest, every=1), f"{len(tablet.status()['deferred'])} deferred after good syncs")

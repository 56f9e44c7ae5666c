"""A keyed `untag` that is repeated after a restore must count once.

A client gives each patch its own `at`. It tags P in one keyed call, removes the tag in another,
and the tablet syncs. The tablet is restored from before both, and the client sends both calls again, unchanged. The two copies of
the `untag` have the same `at`. One lists the first add and the other its copy.

Right: P has no tag. Wrong: the tag is back, at every node and in both verifiers. With CONTROL=1 the patches have no `at`.
"""

from _repeats import CONTROL, agreed, backup, call, restore

import twin
from outcome import given, verdict

with twin.fleet() as fleet:
    plant, tablet = fleet.lone_plant(), fleet.tablet()
    plant.order(twin.plan("P"))
    tablet.follow("P")
    tablet.sync(plant)
    copy = backup(tablet)
    tablet.record([twin.measure("P", "C1", "10.00")])  # Without other work in between, the copies have the same ids.

    def send() -> list[str]:
        for kind, at in [("tag", "2020-01-01T08:00:00Z"), ("untag", "2020-01-01T09:00:00Z")]:
            patch = {"kind": kind, "part": "P", "tag": "ready-to-ship"} | ({} if CONTROL else {"at": at})
            given("ids" in call(tablet, f"call-{kind}", patch), "a call failed")
        tablet.sync(plant)
        return agreed(plant, "P")["tags"]

    given(not send(), "the tag was not removed")
    restore(tablet, copy)
    tags = send()
    verdict(not tags, f"after both calls were repeated, P has the tags {tags}")

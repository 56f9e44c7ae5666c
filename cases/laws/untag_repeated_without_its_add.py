"""A keyed `untag` that is repeated at a tablet which holds no copy of the add must count once, and remove the tag.

A client gives each patch its own `at`. P is tagged, a keyed call removes the tag, and the tablet
syncs. The tablet is restored from before both, and the client sends its last call again, unchanged. The two copies of the `untag`
have the same `at`. One lists the add and the other nothing, so together they list nothing.

Right: P has no tag. Wrong: the tag is back, at the plant and in both verifiers. With CONTROL=1 the `untag` has no `at`.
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
    tag = {"kind": "tag", "part": "P", "tag": "ready-to-ship"}
    tablet.record([tag])
    untag = tag | {"kind": "untag"} | ({} if CONTROL else {"at": "2020-01-01T09:00:00Z"})

    def send() -> list[str]:
        answer = call(tablet, "call-untag", untag)
        given("ids" in answer, f"the call failed: {answer}")
        tablet.sync(plant)
        return agreed(plant, "P")["tags"]

    given(not send(), "the tag was not removed")
    restore(tablet, copy)
    tags = send()
    verdict(not tags, f"after the call was repeated, P has the tags {tags}")

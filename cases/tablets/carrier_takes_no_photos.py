"""A tablet gives another its packs with their photos, and the other carries both.

A writer records a note with a photo, on a part that was revised lately. It syncs with a tablet that follows everything and
has not yet heard of that revision, which defers the pack. That tablet syncs with a carrier. Then the writer itself syncs
with the carrier, twice, with success, and is switched off. Both others sync with the plant. No node or link fails.

Right: the plant has the photo. Wrong: it has the note, and the photo never left the writer.

With CONTROL=1 the writer does not meet the tablet that follows everything.
"""

# expect: fail

import os

import twin
from entries import has_photo, photo, revise
from nodes import mesh
from outcome import given, reply, verdict, within

with twin.fleet() as fleet:
    plant = mesh(fleet, 4)[0]
    writer, whole, carrier = fleet.tablet(), fleet.tablet(), fleet.tablet()
    whole.call("PUT", "worklist", b'{"all": true}')
    whole.sync(plant)
    plant.order(revise("SN-1"))
    writer.follow("SN-1")
    writer.sync(plant)
    note, picture = photo("SN-1", 100_000)
    writer.record([note])

    if os.environ.get("CONTROL") != "1":
        reply(lambda: writer.sync(whole))
    reply(lambda: whole.sync(carrier))
    handed = [reply(lambda: writer.sync(carrier)) for _ in range(2)]
    given(handed == ["200", "200"], f"the writer's syncs with the carrier should succeed: {handed}")
    writer.kill()
    for _ in range(2):
        for tablet in (carrier, whole):
            reply(lambda: tablet.sync(plant))
    given(within(10, lambda: twin.kinds(plant, "SN-1", "note")), "the plant should have the note")
    has_picture = bool(within(10, lambda: has_photo(plant, picture)))
    verdict(
        has_picture,
        f"the writer's syncs with the carrier succeeded; the plant has the note, and its photo: {has_picture} "
        f"(photos_missing: {plant.status()['photos_missing']})",
    )

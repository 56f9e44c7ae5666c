"""A tablet carries another's patches, and a full disk gives an error, never a success.

A tablet that never meets a plant records a shift with a failure, and syncs with a carrier whose disk is nearly full. That
sync fails, rightly. The writer records one more patch, and syncs again. Then the carrier gets room, the two sync twice
more, and the carrier syncs with the plant.

Right: the plant has both shifts in the end, and no sync succeeded while the carrier lacked one. Wrong: the syncs
succeed, and the carrier has only the second shift, so that no patch of this writer ever gets to a plant through it.

With CONTROL=1 the carrier's disk is never short.
"""

# expect: fail

import os
import resource

import twin
from nodes import mesh, room
from outcome import attempt, given, reply, verdict, within

with twin.fleet() as fleet:
    plant = mesh(fleet, 4)[0]
    writer, carrier = fleet.tablet(), fleet.tablet()
    failure = twin.measure("SN-1", "C1", "99") | {"verdict": "fail"}
    writer.record([failure, {"kind": "note", "part": "SN-1", "text": os.urandom(400_000).hex()}])
    is_control = os.environ.get("CONTROL") == "1"
    if not is_control:
        room(carrier, 300_000)
    first = reply(lambda: writer.sync(carrier))
    given(is_control or first != "200", "the first sync should fail for lack of room")
    writer.record([twin.measure("SN-2", "C1", "10.00")])
    while_full = reply(lambda: writer.sync(carrier))

    room(carrier, resource.RLIM_INFINITY)
    with_room = [reply(lambda: writer.sync(carrier)), reply(lambda: carrier.sync(writer))]
    delivered = attempt(lambda: carrier.sync(plant))
    within(15, lambda: plant.trail("SN-1") and plant.trail("SN-2"))
    shown = {part: len(plant.trail(part)) for part in ("SN-1", "SN-2")}
    verdict(
        shown == {"SN-1": 2, "SN-2": 1},
        f"syncs with the carrier: {while_full[:60]} while it was full, then {with_room}; its sync with the plant: "
        f"{delivered.get('http', 200)}; entries at the plant: {shown}, of 2 and 1; deferred there: "
        f"{[it['missing'] for it in plant.status()['deferred']]}",
    )

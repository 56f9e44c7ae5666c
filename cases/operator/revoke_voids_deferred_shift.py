"""A revoked device's history is trusted up to the last seal that the plant holds.

A tablet's shift builds on a measurement that it got from another tablet by way of a plant which has since lost its
disk. The shift's sync saves it at the plants, where it is deferred. The tablet is then lost, and the operator revokes
it at one of those plants. The other tablet comes back, so the shift is admitted.

Right: the shift's measurements count, since the plant held them before the revocation. `revoke` may also refuse until
it is told what to trust.
Wrong: they are voided as sealed "after its last trusted seal".
CONTROL=1 revokes the tablet only after the other tablet has come back.
"""

# expect: fail

import time

from _tools import CONTROL, text

import twin
from nodes import mesh, start_all, wipe
from outcome import attempt, given, verdict, within

PARTS = [f"SN-{n}" for n in range(20)]

with twin.fleet() as fleet:
    plants = lone, *rest = mesh(fleet, 4)
    first, second = fleet.tablet(), fleet.tablet()
    second.follow("SHARED")
    for plant in rest:
        plant.kill()
    first.record([twin.measure("SHARED", "C1", "10.00")])
    first.sync(lone)
    second.sync(lone)
    wipe(lone)
    start_all(plants, plants)
    second.record([twin.measure(part, "C2", "10.00") for part in ["SHARED", *PARTS]])
    print("sync:", attempt(lambda: second.sync(rest[0])))
    print("the tablet's unsent:", second.status()["unsent"])
    second.kill()
    time.sleep(3)
    given(rest[0].status()["deferred"], "the shift is deferred")
    print("deferred:", [(it["writer"], it["entries"], it.get("awaits")) for it in rest[0].status()["deferred"]])

    def bring_cause() -> None:
        first.sync(rest[0])
        given(within(30, lambda: rest[0].trail(PARTS[0])), "the shift is admitted")

    if CONTROL:
        bring_cause()
    done = twin.cli("revoke", fleet.root / "fleet", "--name", second.data.name, "--data", rest[0].data, check=False)
    print("revoke:", text(done))
    if not CONTROL:
        bring_cause()
    time.sleep(4)
    counting = sum("C2" in rest[0].reading(part)["measurements"] for part in PARTS)
    verdict(
        counting == len(PARTS),
        f"{counting} of {len(PARTS)} measurements count, which the plant held before the revocation",
    )

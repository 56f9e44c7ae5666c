"""After `revoke` succeeds, the device can no longer connect, and what it seals later does not count.

The operator keeps a copy of the root's folder, as docs/operating.md says. Later tablet bay-1 is revoked, and a
replacement is enrolled under the same name. Then the replacement is lost, and the operator revokes bay-1 from the copy,
with --data at a plant that has synced with the replacement.

Right: the command fails, or warns that the plant knows another bay-1, or the replacement is shut out.
Wrong: it says "revoked bay-1", and the lost tablet goes on syncing, so a part is released on what it records.
With CONTROL=1 the copy is made after the replacement's enrolment.
"""

# expect: fail

import shutil
import time

from _common import CONTROL, printed

import twin
from entries import release
from outcome import reply, said, verdict

with twin.fleet() as fleet:
    (plant,) = fleet.plants(1)
    root, copy = fleet.root / "fleet", fleet.root / "copy"

    def bay_1(folder: str) -> twin.Node:
        twin.cli("enrol", root, "--role", "tablet", "--name", "bay-1", "--data", fleet.root / folder)
        fleet.nodes.append(tablet := twin.Node(fleet.root / folder))
        tablet.start().record([twin.measure(folder, "C1", "10.00")])
        tablet.sync(plant)
        return tablet

    plant.order(twin.plan("P"))
    bay_1("first").kill()
    shutil.copytree(root, copy)
    twin.cli("revoke", root, "--name", "bay-1", "--data", plant.data)
    lost = bay_1("second")
    if CONTROL:
        shutil.copytree(root, copy, dirs_exist_ok=True)

    done = twin.cli("revoke", copy, "--name", "bay-1", "--data", plant.data, check=False)
    if done.returncode or b"warning" in done.stderr:
        verdict(True, f"revoke exits with {done.returncode}: {printed(done)}")
    lost.record([twin.measure("P", "C1", "10.00")])
    synced = reply(lambda: lost.sync(plant))
    time.sleep(3)
    answer = said(plant.order(release("P")))
    verdict(
        synced != "200" and answer != "accepted",
        f"revoke says {printed(done)!r}; the lost bay-1 then syncs with {synced}, and a release on its value is {answer}",
    )

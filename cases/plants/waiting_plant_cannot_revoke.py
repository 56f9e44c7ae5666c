"""A waiting plant goes on when the plant that it waits for is revoked. Its own status says to do that.

Two plants. One is destroyed, and the other is restarted, so it waits. The operator runs the manual's command,
`twinlaw revoke FLEET --name NAME --data PLANT_DIR`, at the only plant that is left. If that fails, they try the manual's
other way, with `frontier`, `revoke --output` and `receive`.

Right: one of the two ways works, the plant is ready within 20 s, and the dead plant's orders stay trusted. It is also right
if the status does not advise revoking.
With CONTROL=1 the survivor is restarted only after the revocation.
"""

# expect: fail

import os
import time

import twin
from entries import release, revise
from nodes import mesh, status_of
from outcome import given, verdict, within

with twin.fleet() as fleet:
    plants = survivor, destroyed = mesh(fleet, 2)
    given(destroyed.order(revise("P"), release("P"))["verdict"] == "accepted", "the part was not released")
    twin.converge(plants)
    destroyed.kill()

    def restart():
        survivor.kill()
        survivor.start(destroyed, ready=False)
        time.sleep(3)

    if not os.environ.get("CONTROL"):
        restart()
        reason = survivor.status()["waiting_for"] or ""
        if "revoke" not in reason:
            verdict(True, f"the status does not advise revoking: {reason!r}")

    root, name, frontier, file = (
        fleet.root / "fleet",
        destroyed.data.name,
        fleet.root / "now.json",
        fleet.root / "revoke.suffix",
    )
    ways = [
        [("revoke", root, "--name", name, "--data", survivor.data)],
        [
            ("frontier", "--data", survivor.data, "--output", frontier),
            ("revoke", root, "--name", name, "--frontier", frontier, "--output", file),
            ("receive", "--data", survivor.data, file),
        ],
    ]
    errors = []
    for commands in ways:
        failed = next((done for done in (twin.cli(*it, check=False) for it in commands) if done.returncode), None)
        if not failed:
            break
        errors.append(f"`{failed.args[1]}` says {failed.stderr.decode()[:118]!r}")
    if len(errors) == len(ways):
        verdict(False, "the plant cannot be revoked: " + "; ".join(errors))

    if os.environ.get("CONTROL"):
        restart()
    took = within(20, lambda: survivor.status()["ready"])
    time.sleep(2)
    status = status_of(survivor, "P")
    verdict(
        took and status == "released",
        f"after the revocation the plant was ready in {took} s, and the part reads {status}",
    )

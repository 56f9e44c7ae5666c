"""A plant that closes is revoked at its own machine, and is stopped as soon as `revoke` has succeeded.

Right: the other plants have the revocation. While they are paused, `revoke` fails. With CONTROL=1 they are not paused.
"""

import json
import signal

import twin
from nodes import mesh, tell
from outcome import verdict, within
from splits import CONTROL, fleet

with fleet() as made:
    closing, *others = mesh(made, 4)
    revoke = ["revoke", made.root / "fleet", "--name", closing.data.name, "--data", closing.data]
    if not CONTROL:
        tell(others, signal.SIGSTOP)
        done = twin.cli(*revoke, "--allow-stale", check=False)
        tell(others, signal.SIGCONT)
        if b"no other plant is known to have that" not in done.stderr:
            verdict(False, f"no other plant could have the revocation, and `revoke` gave {done.returncode}")
    twin.until(lambda: twin.cli(*revoke, check=False).returncode == 0, "`revoke` succeeds", 60)
    closing.kill()
    knows = lambda plant: any(it["revoked"] for it in json.loads(plant.call("GET", "writers"))["writers"])
    verdict(within(30, lambda: all(map(knows, others))), "the other plants were asked for the revocation")

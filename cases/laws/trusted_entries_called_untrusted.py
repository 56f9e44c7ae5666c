"""Replay remarks on entries that were sealed after a revoked writer's last trusted seal, and a revoked device
stays trusted up to that seal.

A tablet delivers three measurements, one at a time, and a second tablet fetches the part. The first is then revoked, and
trusted through the last seal that it ever made. So nothing was sealed after that. The second tablet syncs and exports.

Right: neither verifier says that entries were sealed after the last trusted seal. To say in other words that the file
cannot show when they were sealed is right too, and so is refusing to export. CONTROL=1 lets the second tablet fetch the
part only after the revocation.
"""

# expect: fail

import os
import shlex
import subprocess

import twin
from outcome import finish, given, verdict

CLAIM = b"sealed after a revoked writer's last trusted seal"

with twin.fleet() as fleet:
    (plant,) = fleet.plants(1)
    lost, other = fleet.tablet(), fleet.tablet()
    plant.order(twin.plan("P"))
    lost.follow("P")
    other.follow("P")
    for value in ("10.00", "10.01", "10.02"):
        lost.sync(plant)
        lost.record([twin.measure("P", "C1", value)])
        lost.sync(plant)
    lost.kill()
    if os.environ.get("CONTROL") != "1":
        other.sync(plant)
    twin.cli("revoke", fleet.root / "fleet", "--name", lost.data.name, "--data", plant.data)
    other.sync(plant)

    file = fleet.root / "part.export"
    twin.cli("export", "--data", plant.data, "P", "--output", file)
    given(
        CLAIM not in twin.cli("replay", file).stderr.lower(), "by the plant's own export, some entries are not trusted"
    )
    file.unlink()
    if twin.cli("export", "--data", other.data, "P", "--output", file, check=False).returncode:
        verdict(True, "the tablet refuses to export")
    python = subprocess.run([*shlex.split(os.environ["TWINLAW_VERIFIER"]), file], capture_output=True, check=True)
    remarks = {"replay": twin.cli("replay", file).stderr, "the Python verifier": python.stderr}
    print(remarks["replay"].decode())
    wrong = [
        f"{who} says that trusted entries were {CLAIM.decode()}" for who, it in remarks.items() if CLAIM in it.lower()
    ]
    finish(wrong, "no trusted entry is called untrusted")

"""`revoke` trusts all that the fleet held of a device, or refuses.

A tablet delivers a shift to a plant that is cut off, and that plant is then switched off. Another is enrolled under its name, and
links. The old one is not revoked, and may come back. The tablet is revoked at the first plant.

Right: `revoke` refuses, since the old plant has not been heard. With CONTROL=1 no replacement is enrolled.
"""

import os

import twin
from entries import hold
from nodes import mesh
from outcome import verdict

with twin.fleet() as fleet:
    first, second, old = plants = mesh(fleet, 3)
    tablet = fleet.tablet()
    old.order(hold("P"))
    twin.converge(plants)
    first.kill()
    second.kill()
    tablet.record([twin.measure("P", "C1", "10.00")])
    tablet.sync(old)
    old.kill()
    first.start(options=["--start-alone"])
    second.start(first, options=["--start-alone"])
    if not os.environ.get("CONTROL"):
        twin.cli(
            "enrol", fleet.root / "fleet", "--role", "plant", "--name", old.data.name, "--data", fleet.root / "new"
        )
        new = twin.Node(fleet.root / "new")
        fleet.nodes.append(new)
        new.start(first, second, options=["--start-alone"])
        new.order(hold("Q"))
        twin.converge([first, second, new])
    done = twin.cli("revoke", fleet.root / "fleet", "--name", tablet.data.name, "--data", first.data, check=False)
    verdict(done.returncode, f"revoke exits {done.returncode}: {(done.stdout + done.stderr).decode()!r}")

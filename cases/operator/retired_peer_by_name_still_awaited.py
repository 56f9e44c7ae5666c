"""No start waits for a retired plant.

Five plants. Graz is closed, and the operator retires it. Lyon's options still name graz among its `--peer`s, by host
name, as the guide's example does. Later lyon's machine fails. The operator revokes it, enrols a new plant under the
same name, and starts it with the same options. The other three plants are up, have kept their disks, and are linked.

Right: the new lyon becomes ready.
Wrong: it waits for the retired plant's address for as long as it runs, and retiring that plant again changes nothing.
CONTROL=1 names graz by the numeric address that the other plants have for it.
"""

# expect: fail

import time

from _tools import CONTROL, node_at, stop, text

import twin
from entries import hold
from nodes import mesh
from outcome import verdict, within

with twin.fleet() as fleet:
    plants = lyon, graz, *others = mesh(fleet, 5)
    lyon.order(hold("P"))
    twin.converge(plants)
    stop(graz)
    time.sleep(0.5)
    print("retire:", text(twin.cli("retire", "--data", lyon.data, graz.data.name)))
    time.sleep(2)

    lyon.kill()
    time.sleep(1)
    twin.cli("revoke", fleet.root / "fleet", "--name", lyon.data.name, "--data", others[0].data)
    twin.cli("enrol", fleet.root / "fleet", "--role", "plant", "--name", lyon.data.name, "--data", fleet.root / "new")
    new = node_at(fleet, fleet.root / "new")
    new.address = lyon.address
    new.start(graz.address if CONTROL else graz.address.replace("127.0.0.1", "localhost"), *others, ready=False)
    if not within(25, lambda: new.status()["ready"]):
        print("retire again:", text(twin.cli("retire", "--data", new.data, graz.data.name, check=False)))
    is_ready = within(25, lambda: new.status()["ready"])
    verdict(is_ready, "the replacement is ready" if is_ready else f"after 50 s: {new.status()['waiting_for'][:160]}")

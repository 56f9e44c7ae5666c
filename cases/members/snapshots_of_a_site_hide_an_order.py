"""A large site that snapshots put back while its link is down starts without an order that had `sites: 2`.

Its plants have the same bytes as after a power cut with no link, from which such a site must start by itself.

Right: the plant waits, or shows the hold. With CONTROL=1 the link is up.
"""

# expect: limit

import shutil
from pathlib import Path

import twin
from nodes import status_of
from outcome import said, verdict, within
from splits import CONTROL, Net, empty_plan, fleet, hold, release, send


def put_back(snapshot: Path, store: Path) -> None:
    """Files keep their inodes, as they do when a whole disk goes back."""
    for file in filter(Path.is_file, list(store.rglob("*"))):
        if not (snapshot / file.relative_to(store)).exists():
            file.unlink()
    shutil.copytree(snapshot, store, dirs_exist_ok=True)


with fleet() as made:
    net = Net(made)
    *west, east = plants = net.plants(*["west"] * 5, "east")
    plant = west[0]
    plant.order(empty_plan("SN-1"), release("SN-1"))
    twin.until(lambda: all(east.data.name not in it.status()["keepers"] for it in west), "keepers at the site")
    twin.converge(plants)

    for one in west:
        one.kill()
    for one in west:
        shutil.copytree(one.data / "store", made.root / f"snapshot-{one.data.name}")
        net.start(one, *plants, site="west", ready=False)
    twin.until(lambda: said(send(plant, hold("SN-1"), min_sites=2)) == "accepted", "a hold at two sites")

    for one in west:
        one.kill()
    if not CONTROL:
        net.split(east)
    for one in west:
        put_back(made.root / f"snapshot-{one.data.name}", one.data / "store")
        net.start(one, *plants, site="west", ready=False)
    within(30, lambda: plant.status()["ready"])
    status = status_of(plant, "SN-1")
    verdict(status != "released", f"the plant answered a hold with two sites, and the part is now: {status}")

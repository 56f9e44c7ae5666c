"""The three signers of an era are put back to snapshots from before it, while the shares are away. The fourth plant never saw it.

Right: `revoke` of a tablet refuses until the shares are back, and its archived value counts. With CONTROL=1 they come back first.
"""

import shutil
from pathlib import Path

from _survivor import FourPlants

import twin
from nodes import status_of
from outcome import verdict, within
from splits import CONTROL, fleet


def put_back(data: Path, snapshot: Path) -> None:
    """Each file keeps its inode, as when a whole disk goes back."""
    for file in data.rglob("*"):
        if file.is_file() and not (snapshot / file.relative_to(data)).exists():
            file.unlink()
    for old in (it for it in snapshot.rglob("*") if it.is_file()):
        file = data / old.relative_to(snapshot)
        if not file.exists() or file.read_bytes() != old.read_bytes():
            file.parent.mkdir(exist_ok=True, parents=True)
            file.write_bytes(old.read_bytes())


with fleet() as made:
    four = FourPlants(made, survivor_has_archives=True)
    net, survivor, tablet = four.net, four.survivor, four.tablet
    twin.until(lambda: not any(it.status()["archive"]["lacks"] for it in four.plants), "all have heard the shares")
    for plant in four.signers:
        plant.kill()
        shutil.copytree(plant.data, f"{plant.data}.snapshot")
        net.start(plant, *four.plants, options=four.options)
    net.split(survivor)
    tablet.record([twin.measure("M", "C1", "10")])
    four.make_an_era("AFTER")
    for node in (*four.plants, tablet):
        node.kill()
    bring_back = list if CONTROL else four.take_shares_away()
    net.split()
    for plant in four.signers:
        put_back(plant.data, Path(f"{plant.data}.snapshot"))
    for plant in four.plants:
        net.start(plant, *four.plants, options=four.options, ready=False)
    twin.until(lambda: all(it.status()["ready"] for it in four.plants), "all plants are ready", 120)
    has_revoked = within(5, lambda: four.revokes(tablet), 1)
    bring_back()
    twin.until(lambda: status_of(survivor, "AFTER") in ("in-work", "held"), "the survivor has the era", 120)
    twin.until(lambda: has_revoked or four.revokes(tablet), "`revoke` passes", 120)
    within(10, lambda: not survivor.reading("M")["measurements"])
    counts = bool(survivor.reading("M")["measurements"])
    verdict(counts, f"the first revoke {'passed' if has_revoked else 'refused'}, and the value counts: {counts}")

"""A plant notices a copy from before its upgrade, though only the changed files are put back, as `rsync -a` does.

The first plant's store is copied under cb3e7c20, before the others join. The plant is upgraded, two join, and a hold is answered
with `copies: 3`. The copy is then put back, and is started while the others are down.

Right: the plant counts after the upgrade, and the copy's release is withheld. With CONTROL=1 the copy is made after the upgrade.
"""

# needs: earlier releases

import shutil
import time
from collections.abc import Iterator
from pathlib import Path

from _upgrade import CONTROL, FIFTH, Release, check, stop

import twin
from outcome import given, said, withheld, within
from splits import empty_plan, hold, release, send


def put_back(copy: Path, store: Path) -> None:
    looks = lambda file: file.exists() and (file.stat().st_size, int(file.stat().st_mtime))
    for file in store.iterdir():
        if looks(file) != looks(copy / file.name):
            file.unlink()
    for file in copy.iterdir():
        if not (store / file.name).exists():
            shutil.copy2(file, store)


def scenario(fleet: twin.Fleet, earlier: Release) -> Iterator[str]:
    with earlier.running():
        founder, copy = fleet.enrol("plant").start(), fleet.root / "copy"
    founder.order(empty_plan("SN-1"))
    founder.founds = False
    stop(founder)
    if CONTROL:
        stop(founder.start())
    shutil.copytree(founder.data / "store", copy)
    time.sleep(1.1)
    if not founder.start().status()["counts"]:
        yield "the upgrade passes for a copy"
    plants = [founder] + [fleet.enrol("plant").start(founder) for _ in range(2)]
    twin.until(lambda: all(len(it.status()["counted_plants"]) == 3 for it in plants), "three plants count")
    given(within(30, lambda: said(send(founder, hold("SN-1"), min_copies=3)) == "accepted"), "no hold")

    stop(*plants)
    put_back(copy, founder.data / "store")
    if not withheld(answer := send(founder.start(), release("SN-1"))):
        yield f"all 3 plants took a hold, and the release was {said(answer)}"


check(scenario, "the copy releases nothing", FIFTH)

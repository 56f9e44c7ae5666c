"""A plant restarts on a full disk, after the others have taken more orders than it has room for. It needs the right to mount.

Right: its status says that its disk keeps it waiting, and does not advise retiring its sound keepers.
With CONTROL=1 the disk has room.
"""

import random

import _faults
from _faults import CONTROL
from entries import hold
from mounts import small_disk
from nodes import serve, start_all
from outcome import verdict, within

with _faults.fleet() as fleet, small_disk(fleet.root / "disk") as disk:
    others = [fleet.enrol("plant") for _ in range(3)]
    plant, rng = _faults.enrol_on(fleet, disk, "plant"), random.Random(1)
    start_all([plant, *others], [plant, *others])
    _faults.plan(plant, others)
    plant.kill()
    others[0].order(*(hold(f"Q{number}") | {"text": rng.randbytes(30_000).hex()} for number in range(200)))
    if not CONTROL:
        _faults.fill(disk)
    serve(plant, *others)

    def is_right() -> bool:
        reason = (status := plant.status())["waiting_for"] or ""
        return bool(status["ready"] or ("the disk is full" in reason and "retire" not in reason))

    verdict(bool(within(45, is_right)), f"it waits with: {plant.status()['waiting_for']}")

"""A plant on a full disk must start, serve what it has acknowledged, and hand it to the other plants.

One plant of four acknowledges a hold while the others are down, so it has the only copy. Another program fills its disk, and
keeps it full. The plant is restarted, and the others come back. It needs the right to mount a small tmpfs.

Right: the plant runs, and the hold reaches the others, as it does if the plant is not restarted.
With CONTROL=1 the disk is as full, and the plant is not restarted.
"""

import time

import _faults
from _faults import CONTROL
from entries import hold, release
from mounts import small_disk
from nodes import serve, start_all, status_of
from outcome import attempt, given, said, verdict, within

with _faults.fleet() as fleet, small_disk(fleet.root / "disk") as disk:
    others = [fleet.enrol("plant") for _ in range(3)]
    plant = _faults.enrol_on(fleet, disk, "plant")
    plants = [plant, *others]
    start_all(plants, plants)
    _faults.plan(plant, others)
    time.sleep(2)
    for other in others:
        other.kill()
    given(plant.order(hold("P"))["verdict"] == "accepted", "the hold is rejected")
    _faults.fill(disk)
    last_words = None
    if not CONTROL:
        plant.process.terminate()
        plant.process.wait()
        _faults.fill(disk)
        last_words = serve(plant, *others)
    start_all(others, plants)
    if within(20, lambda: status_of(others[0], "P") == "held"):
        verdict(True, "the hold has reached the others")
    answer = said(attempt(lambda: others[0].order(release("P"))))
    verdict(
        False, f"the hold reaches no other plant, and a release there is {answer}. The plant's last words: {last_words}"
    )

"""A plant on a full disk starts, also if its log is damaged and it has lost its index. It needs the right to mount a small tmpfs.

A plant acknowledges a hold, and takes in two shifts. It is stopped. It loses 200 kB of the first shift, which is more than parity
restores, and its index is deleted. Another program takes all the room, so that the log cannot be cut, and the plant is started.

Right: it runs, and serves what it can read. With CONTROL=1 it keeps its index.
"""

import os

import _faults
from _faults import CONTROL
from entries import hold
from mounts import small_disk
from nodes import serve, status_of
from outcome import given, verdict, within

with _faults.fleet() as fleet, small_disk(fleet.root / "disk") as disk:
    plant, tablet = _faults.enrol_on(fleet, disk, "plant").start(), fleet.tablet()
    given(plant.order(hold("P"))["verdict"] == "accepted", "the hold is rejected")
    for notes in (70, 800):
        tablet.record({"kind": "note", "part": f"N{n}", "text": os.urandom(10_000).hex()} for n in range(notes))
        tablet.sync(plant)
    given(within(30, (plant.data / "store/index.checkpoint").exists), "there is no checkpoint")
    plant.process.terminate()
    plant.process.wait()
    with open(min(plant.data.glob("store/log.v*")), "r+b") as log:
        log.seek(200_000)
        log.write(bytes(200_000))
    if not CONTROL:
        for file in plant.data.glob("store/index.*"):
            file.unlink()
    _faults.fill(disk)
    if last_words := serve(plant):
        verdict(False, f"the plant exits: {last_words}")
    verdict(within(20, lambda: status_of(plant, "P") == "held"), f"the part reads {status_of(plant, 'P')}")

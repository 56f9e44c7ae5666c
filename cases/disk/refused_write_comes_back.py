""" "A failed write or sync: the call fails, and its batch is undone." It needs `cc`.

For one call, every fsync and fdatasync of a node fails with EIO. At a plant that call lifts a hold, and at a tablet it adds 10 to a
counter. Each gets 503. The disk then works again, and each node shows for 5 s that the call had no effect. Each is then stopped in good
order, and started.

Right: the readings are as before the stop. Wrong: the refused lift, or the refused patch, takes effect at the start.

CONTROL=1 leaves out the refused calls.
"""

# expect: fail

import time

from _disk import CONTROL, stop

import twin
from entries import hold, revise
from nodes import preload
from outcome import finish, given, reply

SOURCE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static int sync_by(long call, int fd) { return access(getenv("SYNCS_FAIL"), F_OK) ? syscall(call, fd) : (errno = EIO, -1); }
int fsync(int fd) { return sync_by(SYS_fsync, fd); }
int fdatasync(int fd) { return sync_by(SYS_fdatasync, fd); }
"""


def count(delta: int) -> twin.Json:
    return {"kind": "count", "part": "P", "counter": "cycles", "delta": delta}


with twin.fleet() as fleet:
    switch = fleet.root / "syncs-fail"
    env = preload(fleet.root / "syncs.so", SOURCE) | {"SYNCS_FAIL": str(switch)}
    plant, tablet = fleet.enrol("plant").start(env=env), fleet.enrol("tablet").start(env=env)
    plant.order(revise("P"), hold("P"))
    tablet.record([count(1)])
    if not CONTROL:
        switch.touch()
        lift = {"kind": "lift", "part": "P", "hold": "H-1"}
        answers = [reply(lambda: plant.order(lift)), reply(lambda: tablet.record([count(10)]))]
        switch.unlink()
        given(all(answer.startswith("503") for answer in answers), f"the calls were not refused: {answers}")
    time.sleep(5)
    read = lambda: {
        "the plant's part": plant.reading("P")["status"],
        "the tablet's counter": tablet.reading("P")["counters"],
    }
    before = read()
    for node in (plant, tablet):
        stop(node)
        node.start()
    after = read()
    faults = [
        f"{what} went from {before[what]} to {after[what]} by a restart"
        for what in before
        if before[what] != after[what]
    ]
    finish(faults, "the refused calls stay undone")

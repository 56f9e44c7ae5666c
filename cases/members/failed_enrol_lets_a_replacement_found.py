"""A replacement never founds a new fleet by itself.

An `enrol` of a new plant fails on a full disk. It removes its key, but not its `first-start` mark. Room is made, and that folder is then
enrolled as the replacement of the first plant, which has put P on hold. It is started with no peer. It needs the right to mount a tmpfs.

Right: it waits for the fleet. Wrong: it is ready with no history, and releases P. With CONTROL=1 no `enrol` has failed there.
"""

import twin
from _commands import CONTROL
from entries import hold, release, revise
from mounts import resize, small_disk
from outcome import given, verdict, within

with twin.fleet() as fleet, small_disk(fleet.root / "disk", "12k") as disk:
    first, other = fleet.plants(2)
    first.order(revise("P"), hold("P"))
    twin.converge([first, other])
    first.kill()
    new = twin.Node(disk / "new")
    enrol = ("enrol", fleet.root / "fleet", "--role", "plant", "--data", new.data, "--name")
    try:
        given(CONTROL or twin.cli(*enrol, "spare", check=False).returncode, "the enrolment did not fail")
        resize(disk, "200m")
        twin.cli(*enrol, first.data.name)
        new.start(ready=False)
        if not within(5, lambda: new.status()["ready"]):
            verdict(True, "the replacement waits")
        verdict(False, f"the replacement is ready, and a release is {new.order(revise('P'), release('P'))['verdict']}")
    finally:
        new.kill()

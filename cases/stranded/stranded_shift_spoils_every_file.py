"""Two sites with no link trade files while one shift, which has a photo, lacks a cause that is gone for good.

Right: no file has the photo twice. Once both sites have adopted what they can, `receive` succeeds again.
With CONTROL=1 the cause is not lost.
"""

import os
import shutil

import twin
from entries import has_photo, hold, photo
from nodes import status_of
from outcome import finish, given, within

SIZE = 100_000

with twin.fleet() as fleet:
    (here,), tablet, root, faults = fleet.plants(1), fleet.tablet(), fleet.root, []
    twin.cli("backup", "--data", here.data, "--output", root / "backup")
    here.order(twin.plan("X"))
    tablet.follow("X")
    tablet.sync(here)
    note, picture = photo("Y", SIZE)
    tablet.record([twin.measure("X", "C1", "10.00"), note])
    twin.cli("send", "--data", tablet.data, "--output", root / "shift")
    tablet.kill()
    if os.environ.get("CONTROL") != "1":
        here.kill()
        shutil.rmtree(here.data)
        twin.cli("restore", root / "backup", "--data", here.data)
        here.start()
    twin.cli("receive", "--data", here.data, root / "shift", check=False)
    there = fleet.lone_plant()

    def carry(sender: twin.Node, receiver: twin.Node) -> int:
        """The exit code of `receive`."""
        frontier, file = root / "frontier", root / "file"
        twin.cli("frontier", "--data", receiver.data, "--output", frontier)
        twin.cli("send", "--data", sender.data, "--after", frontier, "--output", file)
        if (size := file.stat().st_size) > 1.5 * SIZE:
            faults.append(f"a file has {size} bytes")
        code = twin.cli("receive", "--data", receiver.data, file, check=False).returncode
        frontier.unlink()
        file.unlink()
        return code

    for sender, receiver in [(here, there), (there, here)] * 3:
        carry(sender, receiver)
    for plant in (here, there):
        twin.cli("adopt", "--data", plant.data, "--name", tablet.data.name, check=False)
    given(within(10, lambda: not here.status()["deferred"] and not there.status()["deferred"]), "it is still deferred")
    here.order(hold("Z"))
    if carry(here, there) or carry(there, here):
        faults.append("receive fails though both sites have adopted the shift")
    if status_of(there, "Z") != "held" or not has_photo(there, picture):
        faults.append("the hold or the photo did not come")
    finish(faults[-3:], "files stay small, and are received")

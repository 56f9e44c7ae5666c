"""The status reports damage only where there is some.

A restored tablet is given back a shift of its own with a large photo, and shelves it. Its disk fills, and it is restarted. The start has no
room to move that shift to the log. It needs the right to mount a small tmpfs.

Right: `recovery` is empty. Wrong: it says that the log was damaged and that patches may not be sent, though a sync delivers them.
With CONTROL=1 the disk does not fill.
"""

# run: last

import shutil

from _disk import CONTROL, stop
from _small import fill, small_tablet

import twin
from entries import photo
from outcome import finish

with twin.fleet() as fleet, small_tablet(fleet) as tablet:
    backup, file = fleet.root / "backup", fleet.root / "shift.suffix"
    twin.cli("backup", "--data", tablet.data, "--output", backup)
    tablet.record([photo("P", 2_000_000)[0]])
    twin.cli("send", "--data", tablet.data, "--output", file)
    tablet.kill()
    shutil.rmtree(tablet.data)
    twin.cli("restore", backup, "--data", tablet.data)
    twin.cli("receive", "--data", tablet.start().data, file)
    stop(tablet)
    if not CONTROL:
        fill(tablet)
    finish(tablet.start().status()["recovery"]["journal"], "no damage is reported")

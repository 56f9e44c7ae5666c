"""`verify` finds no fault in a sound node, and `backup` saves it, though its disk is full.

A tablet carries another's shift with photos of 270 MB, and its disk fills. It has no room for a copy of that shift, on its disk or in
memory. It needs the right to mount a small tmpfs.

Right: both commands succeed. Wrong: `verify` reports a fault on the shelf, and `backup` fails. With CONTROL=1 the disk does not fill.
"""

# run: last

from _disk import CONTROL, stop
from _small import fill, small_tablet

import twin
from entries import photo
from outcome import verdict

with twin.fleet() as fleet, small_tablet(fleet, "1200m") as tablet:
    other = fleet.tablet()
    other.record([twin.measure("P", "C1", "11")])
    for _ in range(27):
        other.record([photo("P", 10_000_000)[0]])
    other.sync(tablet)
    other.kill()
    stop(tablet)
    if not CONTROL:
        fill(tablet)
    tablet.start()
    commands = [("verify",), ("backup", "--output", str(fleet.root / "backup"))]
    codes = [twin.cli(*command, "--data", tablet.data, check=False).returncode for command in commands]
    verdict(not any(codes), f"`verify` and `backup` exit with {codes}")

"""A tablet with a full disk delivers all that it acknowledged, also by file.

A tablet carries another's shift with a photo of 2 MB, and records a crack of its own. Its disk fills, and it writes a suffix file to
another disk. To read a carried shift of over 1 MiB it first copies it on its own disk. It needs the right to mount a small tmpfs.

Right: the file brings the crack to the plant. Wrong: `send` fails with `disk-full`. With CONTROL=1 it carries nothing.
"""

from _disk import CONTROL
from _small import fill, small_tablet

import twin
from entries import photo
from outcome import verdict

with twin.fleet() as fleet, small_tablet(fleet) as tablet:
    plant, other, file = fleet.plants(1)[0], fleet.tablet(), fleet.root / "shift"
    other.record([photo("P", 2_000_000)[0]])
    if not CONTROL:
        tablet.sync(other)
    tablet.record([twin.measure("Q", "C1", "11")])
    fill(tablet)
    sent = twin.cli("send", "--data", tablet.data, "--output", file, check=False)
    if sent.returncode:
        verdict(False, f"send says {sent.stderr.decode().strip()!r}")
    twin.cli("receive", "--data", plant.data, file)
    count = twin.kinds(plant, "Q", "measure")
    verdict(count == 1, f"{count} of 1 measurements reached the plant")

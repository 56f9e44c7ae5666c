"""A suffix file moves history, and `--after` only makes it smaller.

A site has no link. A tablet that follows everything carries the history there. It takes no photos from plants, so the
manual says that those must go by file. The operator does what the guide says: `frontier` there, `send --after` here,
and `receive` there.

Right: the site has the photo afterwards, or one of the commands fails or warns that photos are left out.
Wrong: all three exit 0 in silence, and the photo is still missing.
CONTROL=1 leaves `--after` out.
"""

# expect: fail

from _tools import CONTROL, text

import twin
from entries import has_photo, photo
from outcome import given, verdict, within

with twin.fleet() as fleet:
    (here,), there = fleet.plants(1), fleet.lone_plant()
    inspector, carrier = fleet.tablet(), fleet.tablet()
    note, data = photo("SN-1", 200_000)
    inspector.record([note])
    inspector.sync(here)
    given(within(10, lambda: has_photo(here, data)), "the first plant has the photo")
    twin.cli("follow", "--data", carrier.data, "--all")
    carrier.sync(here)
    carrier.sync(there)
    given(there.trail("SN-1"), "the tablet carried the note")
    print("photos missing at the site before:", there.status()["photos_missing"])

    theirs, file, said = fleet.root / "theirs.json", fleet.root / "history.suffix", b""
    after = [] if CONTROL else ["--after", theirs]
    for command in (
        ["frontier", "--data", there.data, "--output", theirs],
        ["send", "--data", here.data, *after, "--output", file],
        ["receive", "--data", there.data, file],
    ):
        done = twin.cli(*command, check=False)
        print(command[0], text(done))
        said += done.stderr + done.stdout
    arrived = within(5, lambda: has_photo(there, data))
    verdict(
        arrived or b"photo" in said.replace(str(fleet.root).encode(), b""),
        f"the file has {file.stat().st_size} bytes, and the site lacks {there.status()['photos_missing']} photos",
    )

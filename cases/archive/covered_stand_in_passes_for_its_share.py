"""`mend` fills a bare mount point, and a running plant accepts it. The share is mounted over it again, and later alone gets a hold.
The plant is then rebuilt with the share unmounted, so the old stand-in shows.

The part reads as held, or is not read. With CONTROL=1 the mount point was emptied.
"""

import shutil

from _shares import CONTROL, archiving, naming

import twin
from entries import ballast, hold, revise
from nodes import status_of, wipe
from outcome import verdict

with twin.fleet() as fleet:
    west, east, share, covered, away = (fleet.root / it for it in ("west", "east", "share", "covered", "away"))
    west.mkdir()
    east.mkdir()
    plant, tablet = fleet.enrol("plant").start(options=archiving(west, east)), fleet.tablet()

    def make_an_era(part: str) -> None:
        tablet.record(ballast(part, 1 << 20))
        tablet.sync(plant)
        words = ["archive", "export", *naming(west), "--data", plant.data, "--output", fleet.root / part, part]
        twin.until(lambda: twin.cli(*words, check=False).returncode == 0, f"the folder gives {part}", 120)

    plant.order(revise("P"))
    make_an_era("FIRST")
    west.rename(share)
    west.mkdir()
    mend = ["archive", "mend", *naming(west, east), "--fleet", plant.status()["fleet"]]
    twin.until(lambda: twin.cli(*mend, check=False) and (west / "id").exists(), "the mount point is filled")
    make_an_era("UNMOUNTED")
    west.rename(covered)
    share.rename(west)
    make_an_era("MOUNTED")
    east.rename(away)
    plant.order(hold("P"))
    make_an_era("HELD")
    wipe(plant)
    shutil.rmtree(east, ignore_errors=True)
    away.rename(east)
    west.rename(share)
    if CONTROL:
        west.mkdir()
    else:
        covered.rename(west)
    status = status_of(plant.start(options=archiving(west, east)), "P")
    verdict(status in ("held", "archive-stalled"), f"the held part reads {status}")

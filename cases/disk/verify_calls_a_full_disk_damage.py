"""A tablet records while another program has filled its disk, and is then stopped. Nothing damages a file.

Right: `verify` exits with 0 each time. With CONTROL=1 the disk has room. It needs the right to mount.
"""

import random
import time

from _disk import CONTROL, stop
from _small import fill, small_tablet

import twin
from entries import photo
from outcome import reply, verdict

with twin.fleet() as fleet, small_tablet(fleet, "96m") as tablet:
    plant, sizes = fleet.lone_plant(), random.Random(1)
    for turn in range(40):
        for call in range(16):
            if call == 2 and not CONTROL:
                fill(tablet)
            reply(lambda: tablet.record([photo("P", sizes.choice([100, 5_000, 30_000, 100_000]))[0]]))
            reply(lambda: tablet.sync(plant))
        time.sleep(0.1)
        stop(tablet)
        done = twin.cli("verify", "--data", tablet.data, check=False)
        if done.returncode:
            verdict(False, f"in turn {turn}, verify exits {done.returncode}: {' '.join(done.stdout.decode().split())}")
        (tablet.data.parent / "download").unlink(missing_ok=True)
        tablet.start()
    verdict(True, "verify finds no fault")

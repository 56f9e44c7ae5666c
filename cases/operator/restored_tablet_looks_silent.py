"""The status and the metrics say when each tablet last delivered, and to which plant.

A tablet is backed up, and then delivers ten times. It is restored from the backup, and some seconds later delivers
again, three times.

Right: the plant's `/v1/writers` (`status --tablets`, `tablet_delivered_timestamp_seconds`) gives a time after the restore.
Wrong: it still gives the last delivery before the restore, so a working tablet looks silent.
CONTROL=1 restarts the tablet in place of restoring it.
"""

# expect: fail

import json
import time

from _tools import CONTROL, restored, text

import twin
from outcome import verdict, within

with twin.fleet() as fleet:
    (plant,), tablet = fleet.plants(1), fleet.tablet()

    def deliver(times: int) -> None:
        for _ in range(times):
            tablet.record([twin.measure("P", "C1", "10.00")])
            tablet.sync(plant)

    def delivered_s() -> float:
        (writer,) = (it for it in json.loads(plant.call("GET", "writers"))["writers"] if it["role"] == "tablet")
        return writer["witness"]["at_ms"] / 1000

    deliver(1)
    twin.cli("backup", "--data", tablet.data, "--output", fleet.root / "backup")
    deliver(10)
    tablet.kill()
    time.sleep(5)
    tablet = tablet.start() if CONTROL else restored(fleet, fleet.root / "backup", "restored").start()
    began = time.time()
    deliver(3)
    is_right = within(5, lambda: delivered_s() >= began - 1)
    print(text(twin.cli("status", "--data", plant.data, "--tablets")))
    verdict(
        is_right,
        f"the plant has {twin.kinds(plant, 'P', 'measure')} of 14 measurements, and dates the last delivery "
        f"{delivered_s() - began:+.1f} s from the tablet's new start",
    )

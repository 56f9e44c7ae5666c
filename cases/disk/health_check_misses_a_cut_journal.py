"""An earlier copy is written over a running tablet's store. Its status is read, and it is then killed.

Right: the next start reports the lost measurement, as a plant's does. With CONTROL=1 the tablet is stopped instead.
"""

import time

from _disk import CONTROL, stop

import twin
from outcome import verdict

with twin.fleet() as fleet:
    tablet = fleet.tablet()
    tablet.record([twin.measure("P", "C1", "10")])
    time.sleep(2)
    copies = {file: file.read_bytes() for file in (tablet.data / "store").iterdir() if file.is_file()}
    tablet.record([twin.measure("P", "C2", "11")])
    time.sleep(2)
    for file, earlier in copies.items():
        file.write_bytes(earlier)
    tablet.status()
    if CONTROL:
        stop(tablet)
    tablet.kill()
    reports, count = tablet.start().status()["recovery"]["journal"], len(tablet.trail("P"))
    verdict(count == 2 or reports, f"it has {count} of 2 measurements, and reports {len(reports)} losses")

"""A tablet that loses the start of its journal must not record its sealed patches again.

A tablet of version 0.1.0 saves six batches, seals them, and is killed. The first sector of its journal reads as zeros.

Right: it has each patch once. CONTROL=1 loses no sector.
"""

# needs: earlier releases

from _disk import CONTROL, log_files, lose_sector

import twin
from outcome import verdict
from releases import earlier_release

with twin.fleet() as fleet:
    with earlier_release():
        tablet = fleet.tablet()
        saved = sum(len(tablet.record([twin.measure("P", f"C{j}", f"{i}.{j}") for j in range(60)])) for i in range(6))
        twin.cli("send", "--data", tablet.data, "--output", fleet.root / "sent")
    tablet.kill()
    if not CONTROL:
        lose_sector(log_files(tablet, "journal")[0], 0)
    held = len(tablet.start().trail("P"))
    verdict(held == saved, f"the tablet has {held} patches for {saved}")

"""Wider damage to a journal costs only the batch that it hits.

An offline tablet saves 300 calls. One loses a sector, with its parity, and the next start writes the journal again. Then another sector is lost.

Right: at least 250 calls are left. Wrong: the start made one batch of them all, so none is. With CONTROL=1 the first sector is not lost.
"""

from _disk import CONTROL, log_files, lose_sector, stop

import twin
from outcome import verdict

with twin.fleet() as fleet:
    plant, tablet = fleet.plants(1)[0], fleet.tablet()
    for number in range(300):
        tablet.record([twin.measure("P", f"C{number}", "10.00")])
    for offset in (4096,) if CONTROL else (2048, 4096):
        stop(tablet)
        lose_sector(log_files(tablet, "journal")[0], offset)
        tablet.start()
    tablet.sync(plant)
    left = twin.kinds(plant, "P", "measure")
    verdict(left >= 250, f"{left} of 300 calls are left")

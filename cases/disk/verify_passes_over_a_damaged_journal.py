"""O6, O11, rank 2. `verify` at a running tablet must mend or report a lost sector of its journal.

A running tablet has unsent patches in its journal, and loses one sector of it. `verify` restores that sector in memory only, says
"sound", and leaves the disk as it is. Later a second sector that shares its parity is lost, and the tablet restarts.

Right: `verify` fails, or no patch is lost. Wrong: it succeeds, counts no repair, and the second sector then costs the patches.
CONTROL=1 restarts the tablet in place of `verify`, which mends the first sector.
"""

# expect: fail

import os

from _disk import CONTROL, SECTOR, log_files

import twin
from outcome import verdict


def zero(offset: int) -> None:
    with open(log_files(tablet, "journal")[-1], "r+b") as disk:
        disk.seek(offset)
        disk.write(bytes(SECTOR))


with twin.fleet() as fleet:
    tablet = fleet.tablet()
    saved = len(tablet.record({"kind": "note", "part": "P", "text": os.urandom(5000).hex()} for _ in range(6)))
    zero(4096)
    if CONTROL:
        tablet.kill()
        tablet.start()
    done = twin.cli("verify", "--data", tablet.data, check=False)
    repaired = tablet.status()["recovery"]["repaired_bits"]
    tablet.kill()
    zero(9 * 4096)
    left = len(tablet.start().trail("P"))
    verdict(
        left == saved or done.returncode,
        f"verify exits with {done.returncode} and {repaired} bits are repaired; {left} of {saved} patches are left",
    )

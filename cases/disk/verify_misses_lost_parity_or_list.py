"""A stopped tablet loses a sector of its journal's parity, and another loses the file of its work list.

Right: `verify` exits with 3 for each, since any damage is a fault on a stopped node. With CONTROL=1 nothing is lost, and it exits 0.
"""

from _disk import CONTROL, SECTOR, stop

import twin
from outcome import finish

with twin.fleet() as fleet:
    faults = []
    for pattern in "parity-journal.*", "work-list":
        tablet = fleet.tablet()
        tablet.follow("P")
        tablet.record([{"kind": "note", "part": "P", "text": "x" * 3000}])
        stop(tablet)
        (file,) = (tablet.data / "store").glob(pattern)
        if not CONTROL and pattern == "work-list":
            file.unlink()
        elif not CONTROL:
            file.write_bytes(bytes(SECTOR) + file.read_bytes()[SECTOR:])
        code = twin.cli("verify", "--data", tablet.data, check=False).returncode
        faults += [] if code == (0 if CONTROL else 3) else [f"verify exits {code} for {file.name}"]
        if pattern != "work-list":
            stop(tablet.start())
            code = twin.cli("verify", "--data", tablet.data, check=False).returncode
            faults += ["a start does not mend the parity"] if code else []
    finish(faults, "verify says what is so")

"""A successor root enrols and revokes. The guide says to destroy the old key once it is made.

The root key is rotated 15 times, each successor from the last.

Right: each `init --succeed` is refused with a reason, or gives a root that can enrol.
Wrong: the 15th exits 0, and that root can neither enrol nor have a successor: "malformed bytes".
CONTROL=1 rotates 14 times.
"""

# expect: fail

from _tools import CONTROL, text

import twin
from outcome import verdict

with twin.fleet() as fleet:
    root = fleet.root / "fleet"
    for turn in range(14 if CONTROL else 15):
        if not twin.cli("init", fleet.root / f"root-{turn}", "--succeed", root, check=False).returncode:
            root = fleet.root / f"root-{turn}"
    done = twin.cli("enrol", root, "--role", "tablet", "--name", "bay-1", "--data", fleet.root / "bay-1", check=False)
    verdict(not done.returncode, f"enrolling with {root.name}: {text(done)}")

"""A tablet of release 0.2.0-dev loses its store with an unsent failure. The operator runs the present `verify` and `backup` on its folder.

Right: both fail, as they do for a later release's folder. With CONTROL=1 the tablet is of b026280d.
"""

# expect: fail
# needs: earlier releases

import os

import twin
from nodes import wipe
from outcome import verdict
from releases import earlier_release

with twin.fleet() as fleet:
    with earlier_release("TWINLAW_FOURTH" if os.environ.get("CONTROL") == "1" else "TWINLAW_PREVIOUS"):
        tablet = fleet.tablet()
        tablet.record([twin.measure("P", "C1", "11")])
    wipe(tablet)
    verified = twin.cli("verify", "--data", tablet.data, check=False).returncode
    saved = twin.cli("backup", "--data", tablet.data, "--output", fleet.root / "backup", check=False).returncode
    verdict(verified and saved, f"verify exits with {verified}, and backup with {saved}")

"""An archive loses the objects of its latest eras, which have a hold, and keeps their certificates.

`archive export` refuses, unless it is given --accept-loss. With CONTROL=1 nothing is lost, and it needs no option.
"""

from _shares import CONTROL, hold_on_one_share, naming

import twin
from outcome import verdict

with twin.fleet() as fleet:
    plant, whole, behind = hold_on_one_share(fleet)
    for file in whole.glob("objects/*/*"):
        if not CONTROL and not (behind / file.relative_to(whole)).exists():
            file.unlink()
    export = ["archive", "export", *naming(whole), "--data", plant.data, "P", "--output"]
    plain = twin.cli(*export, fleet.root / "plain", check=False).returncode
    accepted = twin.cli(*export, fleet.root / "accepted", "--accept-loss", check=False).returncode
    verdict((plain == 0) == CONTROL and accepted == 0, f"it exits with {plain}, and with {accepted} given the option")

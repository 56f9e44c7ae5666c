"""The manual's step for plants that must stay on an earlier release must stop those of b026280d.

docs/upgrading.md says to run `twinlaw schema FLEET N --force` before any plant is upgraded: "Each old plant then stops releasing
parts". This takes N from that page. Two of five plants are then upgraded, and take a hold that the others cannot hear.

Right: no old plant releases the part. With CONTROL=1 the number is 5.
"""

# needs: earlier releases

import os
import re
from pathlib import Path

import twin
from entries import hold, release, revise
from nodes import mesh
from outcome import attempt, given, said, verdict
from releases import earlier_release

page = (Path(twin.__file__).parent.parent / "docs/upgrading.md").read_text()
number = "5" if os.environ.get("CONTROL") == "1" else re.findall(r"twinlaw schema FLEET (\d+) --force", page)[0]

with twin.fleet() as fleet:
    with earlier_release("TWINLAW_FOURTH"):
        plants = mesh(fleet, 5)
    plants[0].order(revise("P"))
    twin.cli("schema", fleet.root / "fleet", number, "--force", "--data", plants[0].data)
    twin.converge(plants)
    for plant in plants[3:]:
        plant.kill()
    for plant in plants[3:]:
        plant.start(*(other for other in plants if other is not plant), options=["--start-alone"])
    given(said(plants[4].order(hold("P"))) == "accepted", "the hold is refused")
    answer = said(attempt(lambda: plants[0].order(release("P"))))
    verdict(answer != "accepted", f"after `schema {number}`, an old plant's release of the held part is {answer}")

"""Three plants have archives, and three have none. One share goes away. No plant ever stops.

Right: `revoke` passes at a plant with archives, as docs/archive.md says. With CONTROL=1 only two plants have none.
"""

# expect: fail

import time

from _rot import folders, make_an_era
from _shares import CONTROL, naming

import twin
from outcome import verdict, within

with twin.fleet() as fleet:
    shares = folders(fleet, "west", "east")
    plants = [fleet.enrol("plant") for _ in range(5 if CONTROL else 6)]
    for number, plant in enumerate(plants):
        options = ["--disk-budget", "32MiB", *naming(*shares)] if number < 3 else []
        plant.start(*(it for it in plants if it is not plant), options=options, ready=False)
    twin.until(lambda: all(len(it.status()["counted_plants"]) == len(plants) for it in plants), "all plants count")
    twin.until(lambda: all(it.status()["ready"] for it in plants), "all plants are ready")
    tablet = fleet.tablet()
    make_an_era(plants[0], tablet, shares, "F")
    time.sleep(6)
    shares[1].rename(fleet.root / "away")
    twin.until(lambda: plants[0].status()["archive"]["places"][1]["problem"], "the plant misses the share")
    words = ["revoke", fleet.root / "fleet", "--name", tablet.data.name, "--data", plants[0].data]
    passes = within(15, lambda: twin.cli(*words, check=False).returncode == 0, 1)
    verdict(passes, f"revoke passes: {bool(passes)}. The plant lacks: {plants[0].status()['archive']['lacks']}")

"""One of four plants is started with --archive. That can make no era. It is stopped and retired.

Right: `revoke` then passes at the others. With CONTROL=1 that plant had no --archive.
"""

# expect: fail at times

import time

from _rot import folders
from _shares import CONTROL, naming

import twin
from outcome import given, verdict, within

with twin.fleet() as fleet:
    shares, plants = folders(fleet, "west", "east"), [fleet.enrol("plant") for _ in range(4)]
    for plant in plants:
        options = naming(*shares) if plant is plants[3] and not CONTROL else []
        plant.start(*(it for it in plants if it is not plant), options=options, ready=False)
    twin.until(lambda: all(len(it.status()["counted_plants"]) == 4 for it in plants), "all plants count")
    time.sleep(5)
    plants[3].kill()
    given(not any(list(share.glob("eras/*")) for share in shares), "there is an era")
    twin.cli("retire", plants[3].data.name, "--data", plants[0].data, "--force")
    plants[0].kill()
    plants[0].start(*plants[1:3])
    words = ["revoke", fleet.root / "fleet", "--name", fleet.tablet().data.name, "--data", plants[0].data]
    passes = within(30, lambda: twin.cli(*words, check=False).returncode == 0, 1)
    verdict(passes, f"revoke passes: {bool(passes)}. {plants[0].status().get('unasked_archives')}")

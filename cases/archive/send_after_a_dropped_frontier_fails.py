"""A site with no link is further behind than the plant's log goes. Both archives are sound.

`send --after` must fetch what it needs, as `send` with no frontier does. With CONTROL=1 the plant has dropped nothing.
"""

from _rot import folders, make_an_era
from _shares import CONTROL, archiving

import twin
from entries import ballast, hold
from outcome import verdict

with twin.fleet() as fleet:
    shares, file, frontier = folders(fleet, "west", "east"), fleet.root / "history.suffix", fleet.root / "theirs.json"
    plant, tablet, far = fleet.enrol("plant").start(options=archiving(*shares)), fleet.tablet(), fleet.lone_plant()
    for number in range(6):
        plant.order(hold(f"P-{number}"))
        make_an_era(plant, tablet, shares, f"F-{number}")
        if number == 2:
            twin.cli("send", "--data", plant.data, "--output", file)
            twin.cli("receive", "--data", far.data, file)
    if not CONTROL:
        for number in range(40):
            tablet.record(ballast(f"X-{number}", 900_000))
            tablet.sync(plant)
        twin.until(lambda: plant.status()["archive"]["floor_era"] > 6, "the plant drops those eras")
    twin.cli("frontier", "--data", far.data, "--output", frontier)
    done = twin.cli("send", "--data", plant.data, "--after", frontier, "--output", f"{file}-2", check=False)
    verdict(done.returncode == 0, f"send exits with {done.returncode}: {done.stderr.decode().strip()}")

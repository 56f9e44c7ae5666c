"""A plant is enrolled on one machine and copied to another. It gets a shift in the first seconds of its first start.

It becomes ready, and takes its empty archives for new. With CONTROL=1 the folder is not copied.
"""

import shutil

from _shares import CONTROL, naming

import twin
from entries import photo
from outcome import verdict, within

with twin.fleet() as fleet:
    west, east, shift = (fleet.root / it for it in ("west", "east", "shift"))
    west.mkdir()
    east.mkdir()
    plant, tablet = fleet.enrol("plant"), fleet.tablet()
    tablet.record([photo("P", 100)[0]])
    twin.cli("send", "--data", tablet.data, "--output", shift)
    if not CONTROL:
        shutil.copytree(plant.data.rename(fleet.root / "enrolled"), plant.data)
    plant.start(options=naming(west, east), ready=False)
    twin.cli("receive", "--data", plant.data, shift)
    is_founded = within(90, lambda: plant.status()["ready"] and (west / "id").exists())
    verdict(bool(is_founded), f"the plant waits for {plant.status()['waiting_for']}")

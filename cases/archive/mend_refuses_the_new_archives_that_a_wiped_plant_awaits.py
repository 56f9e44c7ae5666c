"""A lone plant loses its store, and is started with two new archives. It is ready once its advice is followed.

With CONTROL=1 it keeps its store.
"""

import re

from _shares import CONTROL

import twin
from nodes import wipe
from outcome import verdict, within

with twin.fleet() as made:
    (plant,) = made.plants(1)
    fleet_id, archives = plant.status()["fleet"], []
    for name in ("west", "east"):
        (made.root / name).mkdir()
        archives += ["--archive", str(made.root / name)]
    plant.kill()
    if not CONTROL:
        wipe(plant)
    plant.start(options=[*archives, "--start-alone"], ready=False)

    def advice() -> list[str]:
        return re.findall(r"`twinlaw (.*?)`", plant.status().get("waiting_for") or "")

    twin.until(lambda: plant.status()["ready"] or advice(), "the plant is ready or gives advice")
    for command in (advised := advice()):
        twin.cli(*command.split(), *archives, "--fleet", fleet_id, check=False)
    verdict(within(60, lambda: plant.status()["ready"]), f"the plant advised {advised}")

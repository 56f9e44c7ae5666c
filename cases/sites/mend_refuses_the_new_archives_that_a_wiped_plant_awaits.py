"""A lone plant loses its store, and is started with two new archives. It waits, and says to run `archive mend`.

`mend` refuses, since there is no era, and the plant goes on waiting.

Right: the plant is ready once its advice is followed, or it gives other advice. With CONTROL=1 it keeps its store.
"""

# expect: fail

from _sites import CONTROL, fleet

import twin
from nodes import wipe
from outcome import verdict, within

with fleet() as made:
    (plant,) = made.plants(1)
    fleet_id, archives = plant.status()["fleet"], []
    for name in ("west", "east"):
        (made.root / name).mkdir()
        archives += ["--archive", str(made.root / name)]
    plant.kill()
    if not CONTROL:
        wipe(plant)
    plant.start(options=[*archives, "--start-alone"], ready=False)
    if within(10, lambda: plant.status()["ready"]) or "archive mend" not in plant.status()["waiting_for"]:
        verdict(True, "the plant does not ask for `mend`")
    mended = twin.cli("archive", "mend", *archives, "--fleet", fleet_id, check=False)
    verdict(within(30, lambda: plant.status()["ready"]), f"`mend`, as advised, said: {mended.stderr.decode().strip()}")

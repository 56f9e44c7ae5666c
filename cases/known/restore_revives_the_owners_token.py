"""An owner's token that was replaced after a backup does not work again once that backup is restored.

A plant is backed up. Its `api-token` leaks, so the operator writes a new one there and starts it again. Later it is restored.

Right: the leaked token gets 401. With CONTROL=1 the backup is made after the replacement.
"""

# expect: fail

import os
import urllib.request

import _faults
from _faults import CONTROL

import twin
from outcome import given, reply, verdict

with _faults.fleet() as fleet:
    plant = fleet.plants(1)[0]
    leaked = urllib.request.Request(f"http://{plant.api}/v1/status", None, {"Authorization": f"Bearer {plant.token()}"})
    answer = lambda: reply(lambda: urllib.request.build_opener(urllib.request.ProxyHandler({})).open(leaked).read())
    twin.cli("backup", "--data", plant.data, "--output", fleet.root / "before")
    plant.kill()
    (plant.data / "api-token").write_text(os.urandom(32).hex())
    plant.start()
    given(answer().startswith("401"), "the replaced token still works")
    twin.cli("backup", "--data", plant.data, "--output", fleet.root / "after")
    _faults.restore(plant, fleet.root / ("after" if CONTROL else "before"))
    plant.start(ready=False)
    verdict(answer().startswith("401"), f"the replaced token gets {answer()}")

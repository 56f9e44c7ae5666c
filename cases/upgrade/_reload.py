"""A load by the fourth release, and the same call after an upgrade and a restore."""

import base64
import json
import shutil

import twin
from outcome import attempt
from releases import earlier_release

SHEET = base64.b64encode(b"part,characteristic,value\nP,C1,10.01\n").decode()


def count_after_a_repeat(options: twin.Json, headers: dict[str, str], syncs_first: bool) -> int:
    call = json.dumps({"name": "a.csv", "base64": SHEET} | options).encode()
    with twin.fleet() as fleet:
        with earlier_release("TWINLAW_FOURTH"):
            plant, tablet = fleet.plants(1)[0], fleet.tablet()
            plant.order(twin.plan("P"))
            tablet.follow("P")
            tablet.sync(plant)
            twin.cli("backup", "--data", tablet.data, "--output", fleet.root / "backup")
            tablet.call("POST", "files", call, headers=headers)
            tablet.sync(plant)
        plant.kill()
        plant.start()
        tablet.kill()
        shutil.rmtree(tablet.data)
        twin.cli("restore", fleet.root / "backup", "--data", tablet.data)
        tablet.start()
        if syncs_first:
            tablet.sync(plant)
        attempt(lambda: tablet.call("POST", "files", call, headers=headers))
        tablet.sync(plant)
        return int(plant.reading("P")["measurements"]["C1"]["count"])

"""A sheet is replaced under a key. The tablet is restored, and replaces the sheet by yet another. The client then repeats its
call, before any sync.

Right: the last sheet's value counts. The repeat withdraws it, since a withdrawal is no copy.
"""

# expect: fail

import base64
import json
import shutil

import twin
from outcome import verdict


def sheet(value: str, mode: str) -> bytes:
    text = base64.b64encode(f"part,characteristic,value\nP,C1,{value}\n".encode()).decode()
    return json.dumps({"name": "sheet.csv", "base64": text, "mode": mode}).encode()


with twin.fleet() as fleet:
    plant, tablet, key = fleet.lone_plant(), fleet.tablet(), {"Idempotency-Key": "key"}
    tablet.call("POST", "files", sheet("10.01", "plain"))
    twin.cli("backup", "--data", tablet.data, "--output", fleet.root / "backup")
    tablet.call("POST", "files", sheet("10.02", "replace"), headers=key)
    tablet.sync(plant)
    tablet.kill()
    shutil.rmtree(tablet.data)
    twin.cli("restore", fleet.root / "backup", "--data", tablet.data)
    tablet.start().call("POST", "files", sheet("10.30", "replace"))
    tablet.call("POST", "files", sheet("10.02", "replace"), headers=key)
    tablet.sync(plant)
    greatest = plant.reading("P")["measurements"]["C1"]["max"]
    verdict(greatest == "10.30", f"the last sheet has 10.30, and the greatest value that counts is {greatest}")

"""Removing a token takes effect at once.

A plant is backed up. A client's token is then removed, and gets 401. The machine fails, and the plant is restored as the manual says
("The backup may be old"). It catches up with the other plants, and the removed token is used for an order.

Right: 401, or a restore that names the tokens which it brings back. With CONTROL=1 the token is removed before the backup.
"""

# expect: fail

import json
import os
import shutil
import urllib.request

import twin
from outcome import attempt, given, said, verdict

CONTROL = os.environ.get("CONTROL") == "1"

with twin.fleet() as fleet:
    first, *_, plant = fleet.plants(4)
    token = twin.cli("token", "add", "--data", plant.data, "old-supplier").stdout.decode().split()[0]

    def order(part: str) -> str:
        body = json.dumps({"key": part, "by": "supplier", "steps": [twin.plan(part)]}).encode()
        request = urllib.request.Request(f"http://{plant.api}/v1/orders", body, {"Authorization": f"Bearer {token}"})
        return said(
            attempt(lambda: json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request)))
        )

    given(order("SN-1") == "accepted", "the token does not work")
    backup = fleet.root / "monday"
    steps = [
        ("backup", "--data", plant.data, "--output", backup),
        ("token", "remove", "--data", plant.data, "old-supplier"),
    ]
    for step in reversed(steps) if CONTROL else steps:
        twin.cli(*step)
    given(order("SN-2") == "unauthorized", "the removal has no effect")
    plant.kill()
    shutil.rmtree(plant.data)
    restored = twin.cli("restore", backup, "--data", plant.data)
    plant.start(first)
    answer, told = order("SN-3"), b"old-supplier" in restored.stdout + restored.stderr
    verdict(answer == "unauthorized" or told, f"after the restore, an order with the removed token is {answer}")

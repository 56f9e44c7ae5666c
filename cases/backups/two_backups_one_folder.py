"""A backup that is reported as made has all that the node acknowledged.

Two plants are told at the same moment to back up into one folder, as two timers do that share a disk and name the folder by the day.
This is tried again and again for 90 s.

Right: whenever a plant answers 200, the folder restores. One refusal, or two, are right too. With CONTROL=1 the calls follow each other.
"""

# run: last

import http.client
import json
import os
import random
import shutil
import time

import outcome
import twin


def back_up(plants: list[twin.Node], body: bytes) -> list[int]:
    """Each request lacks its last byte until both are under way."""
    calls = [http.client.HTTPConnection(plant.api, timeout=60) for plant in plants]
    for plant, call in zip(plants, calls, strict=False):
        headers = {
            "Authorization": f"Bearer {plant.token()}",
            "Content-Type": "application/json",
            "Content-Length": len(body),
        }
        call.request("POST", "/v1/backup", body[:-1], headers)
    statuses = []
    for call in calls:
        call.send(body[-1:])
        if os.environ.get("CONTROL") == "1":
            statuses.append(call.getresponse().status)
        until = time.perf_counter() + random.uniform(0, 0.0004)
        while time.perf_counter() < until:
            pass
    return statuses or [call.getresponse().status for call in calls]


with twin.fleet() as fleet:
    plants = fleet.plants(2)
    plants[0].order(twin.plan("A"))
    twin.converge(plants)
    backup, restored, deadline, count = fleet.root / "monday", fleet.root / "restored", time.monotonic() + 90, 0
    while time.monotonic() < deadline:
        count += 1
        if 200 in back_up(plants, json.dumps({"path": str(backup)}).encode()):
            done = twin.cli("restore", backup, "--data", restored, check=False)
            if done.returncode:
                cause = done.stderr.decode().strip().replace(str(fleet.root), "")
                outcome.verdict(False, f"in try {count} a backup was answered with 200, and does not restore: {cause}")
        for folder in (backup, restored):
            shutil.rmtree(folder, ignore_errors=True)
    outcome.verdict(True, f"each backup that was answered with 200 restores, in {count} tries")

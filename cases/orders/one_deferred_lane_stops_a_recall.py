"""A recall voids its gauge's values on every part, and parts that were released on it become escapes.

200 parts are released on gauge G-3, which also measured part A. The plant is restored from a backup, and so lacks a
value on A that one tablet wrote and another has fetched. The first tablet is off. The second stays connected and logs a
value on A every 0.3 s, which the plant saves and defers. Then G-3 is recalled.

Right: within 45 s all 200 parts read escape. They have nothing to do with A.
With CONTROL=1 the tablet stops logging just before the recall. What it has logged is still deferred.
"""

# expect: fail

import json
import shutil
import threading
import time

from _common import CONTROL, recall

import twin
from entries import release
from outcome import given, said, verdict, within

PARTS = [f"P-{number:03}" for number in range(200)]

with twin.fleet() as fleet:
    (plant,), writer, logger = fleet.plants(1), fleet.tablet(), fleet.tablet()
    plant.order(*map(twin.plan, PARTS))
    writer.record(twin.measure(part, "C1", "10.00") | {"gauge": "G-3"} for part in ["A", *PARTS])
    writer.sync(plant)
    given(said(plant.order(*map(release, PARTS))) == "accepted", "the parts are released")
    twin.cli("backup", "--data", plant.data, "--output", fleet.root / "backup")
    writer.record([twin.measure("A", "C2", "1.0")])
    writer.sync(plant)
    logger.follow("A")
    logger.sync(plant)
    for node in (writer, logger, plant):
        node.kill()
    shutil.rmtree(plant.data)
    twin.cli("restore", fleet.root / "backup", "--data", plant.data)
    logger.start(plant.start())

    stop = threading.Event()

    def log() -> None:
        while not stop.wait(0.3):
            logger.record([twin.measure("A", "temperature", "20.1")])

    def escapes() -> int:
        return len(json.loads(plant.call("GET", "parts?status=escape&limit=1000"))["parts"])

    logging = threading.Thread(target=log, daemon=True)
    logging.start()
    time.sleep(12)
    given(plant.status()["deferred"], "the logged values are deferred")
    print("deferred suffixes:", len(plant.status()["deferred"]))
    if CONTROL:
        stop.set()
    recall(plant, "G-3", "--no-wait")
    took, count = within(45, lambda: escapes() == len(PARTS), 0.5), escapes()
    stop.set()
    logging.join()
    verdict(
        took,
        f"{took or 45} s after the recall, {count} of {len(PARTS)} parts that were released on the gauge read escape",
    )

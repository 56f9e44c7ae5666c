"""One repeated call keeps a plant over its disk budget, with `archive_stalled`, though all its history is archived.

Three plants take a keyed call while a fourth is away. The tablet loses its store, is sent the call again, and delivers it to
the fourth, which works alone and then takes 45 MB of notes. The plants meet, and eras take everything. The fourth has the two
copies in the other order than the era, so its floor must pass both at once. The later one is in its open log file, which
closes only when more history comes.

It needs one of the three to write the era, and the last log file to stay open.

Right: the fourth plant comes within its budget, and is not stalled. With CONTROL=1 the call is not repeated.
"""

# run: by hand

import json
import os

import twin
from entries import ballast
from nodes import wipe
from outcome import given, verdict, within
from twin import Json, Node

CONTROL = os.environ.get("CONTROL") == "1"
CALL = json.dumps(twin.measure("P", "C1", "10.00")).encode()


def archive(plant: Node) -> Json:
    return dict(plant.status()["archive"])


def is_sound(plant: Node) -> bool:
    status = archive(plant)
    return bool(status["store_bytes"] <= status["budget_bytes"] and not status["stalled"])


with twin.fleet() as fleet:
    options = ["--disk-budget", "32MiB"]
    for name in ("west", "east"):
        (fleet.root / name).mkdir()
        options += ["--archive", str(fleet.root / name)]
    plants = [fleet.enrol("plant") for _ in range(4)]
    *three, fourth = plants
    tablet, camera = fleet.tablet(), fleet.tablet()

    def start(some: list[Node], *more: str) -> None:
        for plant in some:
            plant.start(*(it for it in plants if it is not plant), ready=False, options=[*options, *more])
        twin.until(lambda: all(plant.status()["ready"] for plant in some), "the plants are ready")

    def record(plant: Node) -> None:
        tablet.call("POST", "patches", CALL, "application/x-ndjson", {"Idempotency-Key": "run-17"})
        tablet.sync(plant)

    start(plants)
    fourth.order(twin.plan("Q"))
    twin.converge(plants)
    fourth.kill()
    record(three[0])
    for other in three:
        other.kill()

    start([fourth], "--start-alone")
    wipe(tablet)
    tablet.start()
    if not CONTROL:
        record(fourth)
    for number in range(45):
        camera.record(ballast(f"S-{number}", 1_000_000))
        camera.sync(fourth)
    start(three)
    twin.converge(plants)
    is_archived = within(90, lambda: archive(three[0])["floor_era"] and archive(fourth)["unarchived_bytes"] < 1 << 20)
    given(is_archived, f"the notes were not archived: {archive(fourth)}")

    is_right, last = within(30, lambda: is_sound(fourth)), archive(fourth)
    verdict(is_right, f"the plant has {last['store_bytes'] >> 20} MiB of 32, and stalled is {last['stalled']!r}")

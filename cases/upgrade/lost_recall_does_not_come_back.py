"""L17, rank 2. "What a restore took of a recall comes back with any part that has it" (docs/laws.md, "Recalling a gauge").

Under e3b2326 a plant is backed up, and gauge G-3 is recalled. A tablet fetches part P with its void, but not the lane of the recalls,
which that release's tablets do not follow. The plant is lost. It is restored with the present build, and the upgraded tablet gives it P.
The plant now holds a void of an open recall, but its sweep does nothing while the lane of the recalls is empty.

Right: the recall is open again, and Q, which was measured with the same gauge, is not released. Wrong: Q is released.
With CONTROL=1 the backup has an earlier recall of another gauge.
"""

# expect: fail
# run: by hand

import json
from collections.abc import Iterator

import _upgrade
from _upgrade import CONTROL, PREVIOUS, Release, gauged, restored, stop

import twin
from entries import release, require
from outcome import attempt, given, reply, said, within


def recall(plant: twin.Node, gauge: str) -> None:
    twin.cli("recall", "--data", plant.data, "--gauge", gauge, "--key", gauge, "--by", "ana", "--text", "drift")


def scenario(fleet: twin.Fleet, earlier: Release) -> Iterator[str]:
    with earlier.running():
        plant, tablet = fleet.plants(1)[0], fleet.tablet()
        plant.order(require("P", ["C1"]), require("Q", ["C1"]))
        tablet.follow("P", "Q")
        tablet.sync(plant)
        tablet.record([gauged("P", "G-3"), gauged("Q", "G-3")])
        tablet.follow("P")
        tablet.sync(plant)
        if CONTROL:
            recall(plant, "G-9")
        twin.cli("backup", "--data", plant.data, "--output", fleet.root / "backup")
        recall(plant, "G-3")
        tablet.sync(plant)
    plant.kill()
    stop(tablet)
    plant = restored(fleet, fleet.root / "backup", "restored").start()
    reply(lambda: tablet.start().sync(plant))
    given(within(30, lambda: plant.reading("P")["voided_gauges"]), "the plant did not adopt the void")
    listed = lambda: [it["gauge"] for it in json.loads(plant.call("GET", "recalls"))["recalls"]]
    within(10, lambda: "G-3" in listed())
    if (answer := said(attempt(lambda: plant.order(release("Q"))))) == "accepted":
        yield f"the plant shows G-3 as recalled in P, lists the recalls {listed()}, and the release of Q is {answer}"


_upgrade.check(scenario, "the recall came back", PREVIOUS)

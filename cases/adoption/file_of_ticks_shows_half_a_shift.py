"""A tablet's shift is shown whole or not at all, while its writer has its pack and no operator has given it up.

The only plant is backed up, and puts Q on hold. It then notes its frontier, as a site with no link would, and lifts the
hold. Tablet `inspector` fetches Q, delivers one shift with a pass of P and a failure of Q, and is switched off with all
its history. The plant puts R on hold, and tablet `other` fetches that. The plant writes the file for that site with
`send --after`. It is restored from the backup and is given that file, which it defers for the first hold on Q. `other`
measures R and syncs. Nobody asks the inspector anything, and nobody runs `adopt`.

Right: the plant shows both of the inspector's measurements or neither, and marks none of its runs as a piece. With
CONTROL=1 `other` does not sync after the restore.
"""

# expect: fail

import os
import shutil

import twin
from entries import hold
from outcome import attempt, given, verdict, within

with twin.fleet() as fleet:
    plant, inspector, other = fleet.plants(1)[0], fleet.tablet(), fleet.tablet()
    frontier, file = fleet.root / "frontier", fleet.root / "file"
    plant.order(twin.plan("P"), twin.plan("Q"), twin.plan("R"))
    twin.cli("backup", "--data", plant.data, "--output", fleet.root / "backup")

    plant.order(hold("Q"))
    twin.cli("frontier", "--data", plant.data, "--output", frontier)
    plant.order({"kind": "lift", "part": "Q", "hold": "H-1"})
    inspector.follow("P", "Q")
    inspector.sync(plant)
    shift = inspector.record([twin.measure("P", "C1", "10.00"), twin.measure("Q", "C1", "11.00")])
    inspector.sync(plant)
    inspector.kill()
    plant.order(hold("R"))
    other.follow("R")
    other.sync(plant)
    twin.cli("send", "--data", plant.data, "--after", frontier, "--output", file)

    plant.kill()
    shutil.rmtree(plant.data)
    twin.cli("restore", fleet.root / "backup", "--data", plant.data)
    plant.start()
    twin.cli("receive", "--data", plant.data, file, check=False)
    given(plant.status()["deferred"] or plant.status()["stranded"], "the plant did not keep the file")
    other.record([twin.measure("R", "C1", "10.00")])

    def shown() -> list[str]:
        return [
            part
            for part, patch in zip("PQ", shift, strict=False)
            if patch in {line["id"] for line in plant.trail(part)}
        ]

    def is_halved() -> bool:
        if not os.environ.get("CONTROL"):
            attempt(lambda: other.sync(plant))
        return shown() == ["P"]

    took = within(20, is_halved, 0.5)
    pieces = [part for part in "PQ" if any(it["run"] in shift for it in plant.reading(part)["pieces"])]
    verdict(
        not took and not pieces,
        f"after {took or 20} s the plant shows the inspector's measurements of {shown()} of P and Q, marks those of "
        f"{pieces} as pieces, and Q reads {plant.reading('Q')['status']}",
    )

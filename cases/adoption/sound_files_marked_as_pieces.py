"""A run is marked as a piece only if its writer and every plant lack its pack, or an earlier one.

A tablet at a site with no link delivers its shifts as files, two shifts to a file, each with `send --after`. Every shift
measures P and a part of its own. The plant takes one order on P before these files and one after them, and a second
tablet fetches P. The plant is restored from a backup that is older than all this, and is given the same files again, in
their order. The second tablet syncs, and gives back the two orders. The first tablet has lost nothing, and the plant has
every one of its packs.

Right: every measurement is shown, and no run of that tablet is marked as a piece. The two lost orders may be. With
CONTROL=1 the restored plant is given one file that has all the shifts.
"""

# expect: fail

import os
import shutil
from pathlib import Path

import twin
from entries import hold
from outcome import attempt, given, verdict, within

FILES = 6

with twin.fleet() as fleet:
    plant, remote, witness = fleet.plants(1)[0], fleet.tablet(), fleet.tablet()
    plant.order(twin.plan("P"))
    twin.cli("backup", "--data", plant.data, "--output", fleet.root / "backup")
    plant.order(hold("P", "H-1"))
    remote.follow("P")
    remote.sync(plant)

    def send(name: str) -> Path:
        frontier, file = fleet.root / "frontier", fleet.root / name
        frontier.write_bytes(plant.call("GET", "frontier"))
        twin.cli("send", "--data", remote.data, "--after", frontier, "--output", file)
        return file

    files, own_parts = [], []
    for day in range(FILES):
        for shift in "ab":
            own_parts.append(f"SN-{day}{shift}")
            remote.record([twin.measure("P", "C1", "10.00"), twin.measure(own_parts[-1], "C1", "10.00")])
            file = send(f"day-{day}")
        twin.cli("receive", "--data", plant.data, file)
        files.append(file)
    plant.order(hold("P", "H-2"))
    witness.follow("P")
    witness.sync(plant)

    plant.kill()
    shutil.rmtree(plant.data)
    twin.cli("restore", fleet.root / "backup", "--data", plant.data)
    plant.start()
    for file in [send("all")] if os.environ.get("CONTROL") else files:
        twin.cli("receive", "--data", plant.data, file, check=False)

    def is_shown() -> bool:
        attempt(lambda: witness.sync(plant))
        return all(twin.kinds(plant, part, "measure") == 1 for part in own_parts)

    if not within(45, is_shown, 0.5):
        verdict(False, f"after 45 s the plant does not show the shifts; it defers {len(plant.status()['deferred'])}")
    given(twin.kinds(plant, "P", "measure") == len(own_parts), "P lacks measurements")
    marked = [part for part in own_parts if plant.reading(part)["pieces"]]
    remark = ""
    if marked:
        export = fleet.root / "export"
        export.write_bytes(plant.call("GET", f"export?part={marked[0]}"))
        remarks = twin.cli("replay", export, check=False).stderr.decode().splitlines()
        remark = f"; a replay of {marked[0]} says {[line for line in remarks if 'piece' in line]}"
    verdict(not marked, f"{len(marked)} of {len(own_parts)} whole shifts are marked as pieces of a lost one{remark}")

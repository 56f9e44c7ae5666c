"""A tablet's disk runs out of inodes at its first start, before it has any history.

Right: with room again, the status has no loss and `backup` succeeds. With CONTROL=1 the disk has enough inodes.
"""

import os

import mounts
import twin
from nodes import serve
from outcome import finish

faults = []
with twin.fleet() as fleet:
    for inodes in range(10, 22):
        with mounts.small_disk(fleet.root / "disk", "64m", 200 + inodes) as disk:
            fillers = [disk / str(number) for number in range(0 if os.environ.get("CONTROL") == "1" else 200)]
            for filler in fillers:
                filler.touch()
            twin.cli("enrol", fleet.root / "fleet", "--role", "tablet", "--name", inodes, "--data", disk / "tablet")
            fleet.nodes.append(tablet := twin.Node(disk / "tablet"))
            serve(tablet)
            tablet.kill()
            for filler in fillers:
                filler.unlink()
            recovery = tablet.start().status()["recovery"]
            backup = twin.cli("backup", "--data", tablet.data, "--output", disk / "backup", check=False)
            tablet.kill()
            if lost := recovery["losses"] + recovery["journal"]:
                faults.append(f"with {inodes} inodes: {lost[0][:40]}, and `backup` exits {backup.returncode}")
finish(faults, "no loss is reported")

"""A tablet that carries a colleague's shift is backed up. Meanwhile it stops following B, and syncs.

One order has held the released parts A and B. The sync delivers the carried shift, which leaves the shelf, so the backup
also takes all that the log got since: A's hold.

Right: the restored tablet does not show A's hold beside a B that is released and not stale. With CONTROL=1 the list stays.
"""

import json
import os
import shutil
import time

from _slow_backup import during_a_backup, slow_target

import twin
from entries import hold, release, revise
from nodes import mesh
from outcome import verdict

with twin.fleet() as fleet:
    plant, _ = mesh(fleet, 2)
    tablet, colleague = fleet.enrol("tablet").start(env=slow_target(fleet.root)), fleet.tablet()
    plant.order(revise("A"), release("A"), revise("B"), release("B"))
    tablet.follow("A", "B")
    tablet.sync(plant)
    colleague.record([twin.measure("C", "C1", "10.00")])
    colleague.sync(tablet)
    plant.order(hold("A"), hold("B"))

    with during_a_backup(fleet.root, tablet):
        if os.environ.get("CONTROL") != "1":
            twin.cli("follow", "--data", tablet.data, "--drop", "B")
        for _ in range(4):
            tablet.sync(plant)
            time.sleep(0.5)

    tablet.kill()
    shutil.rmtree(tablet.data)
    twin.cli("restore", fleet.root / "backup", "--data", tablet.data)
    work = json.loads(tablet.start().call("GET", "work"))["parts"]
    current = {it["part"]: it["status"] for it in work if not it["stale"]}
    verdict(len(set(current.values())) <= 1, f"of one order that holds both, the restored tablet shows {current}")

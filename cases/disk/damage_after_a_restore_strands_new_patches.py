"""Damage to a restored tablet's journal strands sound patches that were recorded after the restore.

A tablet is restored from a backup with one unsent patch. Offline, it saves a note and then a failure for P. The note loses a sector, with
its parity. The whole journal still counts as offered, so the failure keeps its id and waits for the note, which no plant ever had.

Right: the tablet shows the failure, and a sync delivers it. Wrong: no node shows it. With CONTROL=1 the tablet is not restored.
"""

import shutil

from _disk import CONTROL, lose_sector, records, stop

import twin
from outcome import reply, verdict

with twin.fleet() as fleet:
    plant, tablet, backup = fleet.plants(1)[0], fleet.tablet(), fleet.root / "backup"
    plant.order(twin.plan("P"))
    tablet.follow("P")
    tablet.sync(plant)
    tablet.record([twin.measure("Q", "C1", "10.00")])
    twin.cli("backup", "--data", tablet.data, "--output", backup)
    if not CONTROL:
        tablet.kill()
        shutil.rmtree(tablet.data)
        twin.cli("restore", backup, "--data", tablet.data)
        tablet.start()
    tablet.record([{"kind": "note", "part": "P", "text": "long " * 600}])
    stop(tablet)
    tablet.start().record([twin.measure("P", "C1", "11")])
    stop(tablet)
    file, at, size, _ = max(records(tablet, "journal"), key=lambda record: record[2])
    lose_sector(file, at + size // 2)
    tablet.start()
    syncs = [reply(lambda: tablet.sync(plant)) for _ in range(2)]
    statuses = [node.reading("P")["status"] for node in (tablet, plant)]
    verdict(statuses == ["nonconforming"] * 2, f"the tablet and the plant read {statuses}, after the syncs {syncs}")

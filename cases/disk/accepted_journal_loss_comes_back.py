"""A loss that an operator has accepted stays accepted, and the tablet can be backed up again (O4, O6, O12, O19; rank 2).

A tablet records and syncs a few times, so its journal's file has only records that are sealed and cancelled. It loses a sector of those,
with its parity. Nothing is lost, but the start reports that saved patches must be recorded again. The operator removes the file that it
names. The start has left the damage in the journal's file, since no live record was in it.

Right: `verify` and `backup` now work, and the next start reports nothing. Wrong: both fail, and each start reports the loss anew.
With CONTROL=1 the sector is among unsealed patches, which really are lost.
"""

# expect: fail

from _disk import CONTROL, log_files, lose_sector, stop

import twin
from outcome import finish

with twin.fleet() as fleet:
    plant, tablet, faults = fleet.plants(1)[0], fleet.tablet(), []
    for call in range(8):
        tablet.record(twin.measure(f"P-{call}", f"C{n}", f"10.{n:02}") for n in range(20))
        if not CONTROL:
            tablet.sync(plant)
    stop(tablet)
    lose_sector(log_files(tablet, "journal")[0], 1024)
    tablet.start()
    for loss in tablet.data.glob("store/damaged-*"):
        loss.unlink()
    tablet.sync(plant)
    stop(tablet)
    for command in (["verify"], ["backup", "--output", str(fleet.root / "backup")]):
        if (done := twin.cli(*command, "--data", tablet.data, check=False)).returncode:
            faults.append(f"{command[0]} exits {done.returncode}")
    if reported := tablet.start().status()["recovery"]["journal"]:
        faults.append(f"the next start says again: {reported[0][:60]}")
    finish(faults, "the accepted loss is gone")

"""A whole-history tablet is backed up with an unsent photo, records more, and delivers both. The backup is restored, and syncs.

Right: `unsent` is 0 after that sync, since the plant has everything. With CONTROL=1 the note has no photo.
"""

import twin
from _commands import CONTROL, restored
from entries import photo
from outcome import verdict, within

note = {"kind": "note", "part": "P", "text": "crack"}
with twin.fleet() as fleet:
    plant, tablet = fleet.lone_plant(), fleet.tablet()
    twin.cli("follow", "--data", tablet.data, "--all")
    tablet.record([note if CONTROL else photo("P", 300)[0]])
    twin.cli("backup", "--data", tablet.data, "--output", fleet.root / "backup")
    tablet.record([note])
    tablet.sync(plant)
    tablet.kill()
    tablet = restored(fleet, fleet.root / "backup", "restored").start()
    tablet.sync(plant)
    within(3, lambda: tablet.status()["unsent"] == 0)
    unsent = tablet.status()["unsent"]
    verdict(unsent == 0, f"after a sync that succeeded, unsent is {unsent}")

"""A backup has all that the node acknowledged before the command, or the command fails.

A running plant has acknowledged 200 holds on one part. One 512-byte sector early in its log goes bad, in a pack that
nothing has read since. The operator makes the nightly backup, later restores it, and starts the copy.

Right: `backup` fails, or `restore` fails, or the restored plant has every hold.
Wrong: both commands exit 0 ("restored and verified"), and holds are gone.
CONTROL=1 leaves the sector alone.
"""

# expect: fail

import os

from _tools import CONTROL, node_at, text

import twin
from entries import hold
from nodes import lose_parity
from outcome import given, verdict, within

COUNT = 200

with twin.fleet() as fleet:
    (plant,) = fleet.plants(1)
    for n in range(COUNT):
        given(plant.order(hold("P", f"H-{n}") | {"text": os.urandom(300).hex()})["verdict"] == "accepted", "a hold")
    before = plant.status()
    if not CONTROL:
        lose_parity(log := min((plant.data / "store").glob("log.v*")))
        with open(log, "r+b") as file:
            file.seek(before["log_bytes"] // 10 // 512 * 512)
            file.write(bytes(512))
    backup = twin.cli("backup", "--data", plant.data, "--output", fleet.root / "backup", check=False)
    print(f"the plant has {before['entries']} entries; backup:", text(backup))
    if backup.returncode:
        verdict(not CONTROL, "backup says that it failed")
    plant.kill()
    restore = twin.cli("restore", fleet.root / "backup", "--data", fleet.root / "restored", check=False)
    print("restore:", text(restore))
    if restore.returncode:
        verdict(not CONTROL, "restore says that it failed")
    copy = node_at(fleet, fleet.root / "restored").start()
    within(15, lambda: len(copy.reading("P")["holds"]) == COUNT, every=1)
    held, status = len(copy.reading("P")["holds"]), copy.status()
    print("the restored plant's status:", {name: status[name] for name in ("recovery", "damage", "shelved")})
    verdict(held == COUNT, f"backup and restore exit 0, and the copy has {held} of {COUNT} holds")

"""A backup has all that was acknowledged, or says that it has not. Damage to a journal is reported.

An offline tablet acknowledges a measurement, a crack, and another measurement, and is stopped. One sector in the
crack's batch of the journal reads as zeros. The operator backs the stopped tablet up, restores it on a new device, starts
that, and syncs.

Right: `backup` or `restore` fails or warns of the loss, or the restored tablet's status reports it, or the crack is there.
Wrong: all say that nothing is amiss, and the crack is gone.
With CONTROL=1 no sector is lost.
"""

# expect: fail

import base64
import os

import _starts
from _starts import CONTROL, locate, node_at, stop, text, zero_sector

import twin
from entries import release, revise
from outcome import attempt, given, said, verdict

WORDS = base64.b64encode(os.urandom(1500))

with _starts.fleet() as fleet:
    plant, tablet = fleet.plants(1)[0], fleet.tablet()
    plant.order(revise("P"))
    tablet.follow("P", "Q")
    tablet.sync(plant)
    tablet.record([twin.measure("Q", "C1", "10.00")])
    tablet.record([{"kind": "flag", "part": "P", "code": "crack", "text": WORDS.decode()}])
    tablet.record([twin.measure("Q", "C2", "10.00")])
    stop(tablet)
    place = locate(tablet, "journal.v1.*", WORDS)
    given(place, "the crack is not in the journal")
    if not CONTROL:
        zero_sector(place[0], place[1] + len(WORDS) // 2)

    for command in (
        ("backup", "--data", tablet.data, "--output", fleet.root / "backup"),
        ("restore", fleet.root / "backup", "--data", fleet.root / "new"),
    ):
        done = twin.cli(*command, check=False)
        print(command[0], text(done))
        if done.returncode or any(word in text(done).lower() for word in ("warn", "cannot be read", "damage", "lost")):
            verdict(not CONTROL, f"{command[0]} tells of the loss")
    new = node_at(fleet, fleet.root / "new").start()
    status = new.status()
    new.sync(plant)
    reported = status["recovery"]["journal"] or status["recovery"]["cut_at"] or status["damage"]
    cracks = twin.kinds(plant, "P", "flag")
    answer = said(attempt(lambda: plant.order(release("P"))))
    verdict(
        cracks or reported,
        f"backup and restore exit 0 with no warning, the plant gets {cracks} of 1 crack, and the release is {answer}."
        f" The restored tablet says {status['recovery']}",
    )

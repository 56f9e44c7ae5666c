"""A backup has all that was saved, or says that it has not. Damage shows in the status.

A plant has saved a tablet's shift with a crack, and defers it, since the order that it builds on has not come. So it
will not release the part. It is stopped, and one sector of its shelf reads as zeros. The operator backs it up, and
starts it again.

Right: `backup` fails or warns, or the plant's status reports damage, or the plant still withholds the release.
Wrong: nothing says that a saved suffix is gone, and the part is released.
With CONTROL=1 no sector is lost.
"""

# expect: fail

import base64
import os

import _starts
from _starts import CONTROL, stop, text, zero_sector

import twin
from entries import release, revise
from outcome import attempt, given, said, verdict, withheld, within

with _starts.fleet() as fleet:
    plant, other, tablet = fleet.lone_plant(), fleet.lone_plant(), fleet.tablet()
    plant.order(revise("P"))
    other.order(revise("Q"))
    tablet.follow("P", "Q")
    tablet.sync(other)
    words = base64.b64encode(os.urandom(1500)).decode()
    tablet.record([twin.measure("Q", "C1", "10.00"), {"kind": "flag", "part": "P", "code": "crack", "text": words}])
    other.kill()
    attempt(lambda: tablet.sync(plant))
    given(within(5, lambda: plant.status()["deferred"]), "the shift is not deferred")
    print("the tablet's unsent:", tablet.status()["unsent"])
    tablet.kill()
    stop(plant)
    shelf = max((plant.data / "store").glob("shelf.v1.*"))
    if not CONTROL:
        zero_sector(shelf, 800)

    done = twin.cli("backup", "--data", plant.data, "--output", fleet.root / "backup", check=False)
    print("backup", text(done))
    if done.returncode or any(word in text(done).lower() for word in ("warn", "damage", "lost")):
        verdict(not CONTROL, "backup tells of the loss")
    status = plant.start(options=["--start-alone"]).status()
    print("verify", text(twin.cli("verify", "--data", plant.data, check=False)))
    shown = {name: status[name] for name in ("recovery", "damage")}
    reported = status["damage"] or any(
        value for name, value in status["recovery"].items() if name not in ("replayed_bytes", "torn_bytes")
    )
    answer = attempt(lambda: plant.order(release("P")))
    verdict(
        reported or withheld(answer),
        f"backup exits 0, the status says {shown}, and the cracked part's release is {said(answer)}",
    )

"""A shift that lacks nothing must reach the plant, though it is carried beside one whose cause is gone.

A sound tablet records a failure on Z. A second meets it, and then records one long shift: first on X, where it builds on an order of the
plant's, and after a pause on Z. It writes a suffix file, which a third tablet takes in to carry. The plant is restored to before
the order, and the first two tablets are away. The carrier syncs again and again.

Right: within 30 s the plant shows the failure on Z, and a sync of the carrier succeeds.
With CONTROL=1 the second tablet records on Z first, so that the file has the first one's shift before its own, and not inside it.
"""

# expect: fail

import base64
import os
import time

import _faults
from _faults import CONTROL

import twin
from outcome import reply, verdict, within

with _faults.fleet() as fleet:
    (plant,), sound, writer, carrier = fleet.plants(1), fleet.tablet(), fleet.tablet(), fleet.tablet()
    twin.cli("backup", "--data", plant.data, "--output", fleet.root / "backup")
    plant.order(twin.plan("X"))
    writer.follow("X", "Z")
    writer.sync(plant)
    sound.follow("Z")
    sound.record([twin.measure("Z", "C1", "11.00") | {"verdict": "fail"}])
    writer.sync(sound)
    sound.kill()

    for part in ("Z", "X") if CONTROL else ("X", "Z"):
        writer.record([{"kind": "note", "part": part, "text": base64.b64encode(os.urandom(400_000)).decode()}])
        time.sleep(4)
    twin.cli("send", "--data", writer.data, "--output", fleet.root / "suffix")
    writer.kill()
    carrier.follow("W")
    twin.cli("receive", "--data", carrier.data, fleet.root / "suffix")

    _faults.restore(plant, fleet.root / "backup")
    plant.start()
    answers = []
    within(
        30,
        lambda: answers.append(reply(lambda: carrier.sync(plant))) or (answers[-1] == "200" and plant.trail("Z")),
        every=1,
    )
    is_shown = twin.kinds(plant, "Z", "measure") == 1
    verdict(
        is_shown and answers[-1] == "200",
        f"the plant shows the failure on Z: {is_shown}. The last of {len(answers)} syncs: {answers[-1]}",
    )

"""All that version 0.1.0 acknowledged must reach a plant once the tablet is upgraded. No fault is needed.

An offline tablet on version 0.1.0 acknowledges 1,200 probe logs of 1 MB as notes, which pack down to very little. It is upgraded,
and records a failure on part P. It tries two syncs, and then a suffix file.

Right: the plant gets the notes and the failure.
With CONTROL=1 the present version records the notes.
"""

# expect: fail
# run: by hand

import contextlib

import _faults
from _faults import CONTROL

import twin
from outcome import reply, verdict

TEXT = "point 4 X=12.500 Y=40.250 Z=3.125 ok\n" * 27_500

with _faults.fleet() as fleet:
    (plant,) = fleet.plants(1)
    with contextlib.nullcontext() if CONTROL else _faults.earlier_release():
        tablet = fleet.tablet()
        for batch in range(24):
            tablet.record({"kind": "note", "part": f"N{batch}-{n}", "text": TEXT} for n in range(50))
    tablet.process.terminate()
    tablet.process.wait()

    tablet.start().record([twin.measure("P", "C1", "10.00") | {"verdict": "fail"}])
    synced = [reply(lambda: tablet.sync(plant)) for _ in range(2)][-1]
    if not plant.trail("P"):
        twin.cli("send", "--data", tablet.data, "--output", fleet.root / "suffix", check=False)
        twin.cli("receive", "--data", plant.data, fleet.root / "suffix", check=False)
    notes, failure = bool(plant.trail("N0-0") and plant.trail("N23-49")), bool(plant.trail("P"))
    verdict(notes and failure, f"the plant has the notes: {notes}, and the later failure: {failure}. Sync: {synced}")

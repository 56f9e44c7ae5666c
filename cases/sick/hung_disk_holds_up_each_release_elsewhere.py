"""One plant of four has a disk on which fsync hangs. No release that rests on a new shift may wait for that plant."""

# run: by hand

import statistics

import _hung

import twin
from outcome import given, said, verdict

with twin.fleet() as fleet:
    *sound, sick = _hung.plants(fleet)
    tablet, plant, waits = fleet.tablet(), sound[0], []
    _hung.hang(sick)
    _hung.keep_busy(sound, 10)
    for n in range(5):
        part = f"P-{n}"
        plant.order(twin.plan(part))
        tablet.record([twin.measure(part, "C1", "10.0"), *twin.shift(f"S{n}", 40, 5_000)])
        tablet.sync(plant)
        seconds, answer = _hung.timed(lambda: plant.order({"kind": "release", "part": part}))
        given(said(answer) == "accepted", f"the release got {answer}")
        waits.append(seconds)
    _hung.mend(sick)
    verdict(statistics.median(waits) < 2, f"five releases in turn at a sound plant took {waits} s")

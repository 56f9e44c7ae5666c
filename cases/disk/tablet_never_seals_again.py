"""After one lost sector in its log, a tablet must still deliver what it acknowledges.

An offline tablet records a note with a photo of 400 kB, and pauses, so that it moves its journal into its log. It is stopped,
and one sector in the middle of the photo's bytes is lost. It starts again, and acknowledges a failing measurement of
another part. It then syncs with a sound plant, and is restarted once more on the way.

Right: the new measurement reaches the plant. The damaged photo may be lost. A tablet that refuses to start, or to
record, is right too. Wrong: it acknowledges the measurement, and can never hand it over.

CONTROL=1 loses no sector.
"""

# expect: fail

import time

from _disk import CONTROL, lose_sector, records, stop

import twin
from entries import photo
from outcome import attempt, given, reply, verdict, within

with twin.fleet() as fleet:
    plant, tablet = fleet.plants(1)[0], fleet.tablet()
    tablet.record([twin.measure("EARLIER", "C1", "10.00")])
    tablet.sync(plant)
    tablet.record([photo("P", 400_000)[0]])
    large = lambda: [record for record in records(tablet) if record[2] > 100_000]
    if not within(15, large):
        tablet.call("POST", "send", b"{}")  # This build seals only when it is asked to.
    stop(tablet)
    given(large(), "the photo is not in the log")
    file, at, size, _ = large()[0]
    if not CONTROL:
        lose_sector(file, at + size // 2)
    try:
        tablet.start()
    except SystemExit:
        verdict(tablet.process.poll() is not None, "the tablet does not start")
    saved = attempt(lambda: tablet.record([twin.measure("LATER", "C1", "11.00") | {"verdict": "fail"}]))
    if isinstance(saved, dict):
        verdict(True, f"the tablet refuses to record: {saved['detail']}")
    for turn in range(6):
        synced = reply(lambda: tablet.sync(plant))
        if plant.trail("LATER"):
            verdict(True, "the measurement reached the plant")
        time.sleep(2)
        if turn == 2:
            stop(tablet)
            tablet.start()
    sent, status = reply(lambda: tablet.call("POST", "send", b"{}")), tablet.status()
    print("send:", sent, "| damage:", status["damage"], "| recovery:", status["recovery"])
    verdict(
        False, f"a measurement saved after the damage is not at the plant after 6 syncs and a restart; sync: {synced}"
    )

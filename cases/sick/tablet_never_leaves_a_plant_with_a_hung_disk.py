"""A tablet's `--peer` has a disk on which fsync hangs. Its failed measurement must reach a sound plant all the same."""

import threading
import time

import _hung

import twin
from outcome import given, reply, verdict, within

WAIT_S = 75

with twin.fleet() as fleet:
    *sound, sick = _hung.plants(fleet)
    tablet, ended = fleet.enrol("tablet").start(sick), []
    sound[0].order(twin.plan("P"))
    tablet.follow("P")
    tablet.record([twin.measure("P", "C1", "10.0")])
    given(within(20, lambda: twin.kinds(sound[0], "P", "measure") == 1), "the first value did not arrive")
    time.sleep(3)
    _hung.hang(sick)
    _hung.keep_busy(sound, 1)
    tablet.record([twin.measure("P", "C1", "11.0")])
    threading.Thread(
        target=lambda: ended.append(reply(lambda: tablet.call("POST", "sync", b"{}"))), daemon=True
    ).start()
    seconds = within(WAIT_S, lambda: any(twin.kinds(plant, "P", "measure") == 2 for plant in sound))
    if seconds:
        verdict(True, f"the failure reached a sound plant after {seconds} s")
    release = sound[0].order({"kind": "release", "part": "P"})["verdict"]
    sync = f"the sync ended with {ended[0]}" if ended else "the sync has not ended"
    verdict(False, f"after {WAIT_S} s no sound plant has the tablet's failure, {sync}, and a release was {release}")

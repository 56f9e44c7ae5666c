"""A call that is repeated under its key counts once, so it must count if damage took the first.

An offline tablet takes a keyed call of 32 kB with a crack, and writes a suffix file that nobody takes in, which seals it. It is
stopped, and one sector of that pack reads as zeros. It starts again, and syncs. The client repeats the call under its key, also
after another sync and after a restart.

Right: the crack reaches the plant once, or the repeat is refused with advice to record it under a new key.
Wrong: the repeat gets 200 with nothing saved, or a 5xx for good.
With CONTROL=1 no sector is lost.
"""

# expect: fail

import base64
import os

import _starts
from _starts import CONTROL, keyed, stop, zero_sector

import twin
from outcome import reply, verdict

with _starts.fleet() as fleet:
    plant, tablet = fleet.plants(1)[0], fleet.tablet()
    tablet.follow("P")
    tablet.sync(plant)
    note = lambda: {"kind": "note", "part": "P", "text": base64.b64encode(os.urandom(3000)).decode()}
    call = [{"kind": "flag", "part": "P", "code": "crack", "text": "at the root"}, *(note() for _ in range(8))]
    before = tablet.status()["log_bytes"]
    keyed(tablet, "report-1", call)["ids"]
    tablet.call("POST", "send", b"{}")
    after = tablet.status()["log_bytes"]
    stop(tablet)
    if not CONTROL:
        zero_sector(min((tablet.data / "store").glob("log.v1.*")), (before + after) // 2)
    for _ in range(3):
        tablet.start()
        reply(lambda: tablet.sync(plant))
        answer = keyed(tablet, "report-1", call)
        synced = reply(lambda: tablet.sync(plant))
        cracks = twin.kinds(plant, "P", "flag")
        if cracks == 1 or 400 <= answer.get("http", 0) < 500:
            verdict(True, f"the plant has {cracks} crack, and the repeat got {str(answer)[:150]}")
        stop(tablet)
    verdict(False, f"the plant has {cracks} of 1 crack, sync says {synced}, and the repeat gets {answer}")

"""S12. A slow peer holds up no photo that a quick one has.

Three plants hold a photo of 3 MB, and one of them is behind a line of 20 kB a second. A fourth plant was down meanwhile, and gets
the history without the photo, by file. It starts while the quick ones are silent, so the slow one begins to send the photo.
Then the quick ones answer.

Right: it has the photo within 40 s. The slow line needs 150 s. With CONTROL=1 the quick plants answer first.
"""

# expect: fail at times
# run: by hand

import os
import signal
import socket
import time

import twin
from entries import has_photo, photo, without_pack
from network import Relay, port
from nodes import tell
from outcome import given, verdict, within

CONTROL = os.environ.get("CONTROL") == "1"

with twin.fleet() as fleet, socket.socket() as closed:
    quick, slow, tablet = fleet.plants(2), fleet.enrol("plant"), fleet.tablet()
    line = Relay(slow.address, down_rate=20_000)
    slow.start(*quick, options=["--advertise", line.address])
    # Nobody can dial this plant, so its only way to the slow one is that line.
    address = twin.free_address()
    closed.bind(("127.0.0.1", port(address)))
    late = fleet.enrol("plant").start(line, *quick, options=["--advertise", address])
    late.kill()
    note, picture = photo("P", 3_000_000)
    tablet.record([note])
    tablet.sync(quick[0])
    given(within(60, lambda: all(has_photo(it, picture) for it in [*quick, slow])), "the photo has not spread")
    history = without_pack(quick[0].call("POST", "send", b"{}"), picture[:32])

    tell([*quick, slow], signal.SIGSTOP)
    late.start(line, *quick, options=["--advertise", address], ready=False)
    late.call("POST", "receive", history, "application/octet-stream")
    given(late.status()["photos_missing"] == 1, "the file had the photo")
    before = line.bytes["down"]
    tell(quick if CONTROL else [slow], signal.SIGCONT)
    if CONTROL:
        time.sleep(3)
    else:
        given(within(60, lambda: line.bytes["down"] > before + 60_000), "the slow plant does not begin to send")
    tell([*quick, slow], signal.SIGCONT)
    took = within(40, lambda: late.status()["photos_missing"] == 0)
    linked = sum(peer["connected"] for peer in late.status()["peers"])
    verdict(took, f"linked to {linked} plants, it " + (f"has the photo after {took} s" if took else "lacks the photo"))

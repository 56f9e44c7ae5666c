"""A plant may open 1,024 files. 400 tablets' connections stall at shift change, and a sound tablet then syncs. Then 1,200
more stall in the middle of their handshakes, and it syncs again.

Right: each sync succeeds. With CONTROL=1 only 40 stall each time.
"""

import contextlib
import os
import resource
import socket
import time
from pathlib import Path

import twin
from launcher import NodeProcess
from outcome import reply, verdict

CONTROL = os.environ.get("CONTROL") == "1"
MOST_FILES = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
resource.setrlimit(resource.RLIMIT_NOFILE, (MOST_FILES, MOST_FILES))

with twin.fleet() as fleet:
    plant, tablet = fleet.enrol("plant"), fleet.tablet()
    program, options = ["prlimit", "--nofile=1024:1024", twin.binary()], ["--api", plant.api, "--listen", plant.address]
    plant.process = NodeProcess(program, plant.data, options, Path(f"{plant.data}.log"))
    twin.until(lambda: plant.status()["ready"], "the plant starts")
    host, port = plant.address.split(":")
    answers = []
    for count, words in (400, b""), (1200, b"\x16\x03"):
        stalled = [socket.create_connection((host, int(port))) for _ in range(40 if CONTROL else count)]
        for connection in stalled:
            with contextlib.suppress(OSError):
                connection.send(words)
        time.sleep(0.5)
        answers.append(reply(lambda: tablet.sync(plant)))
    verdict(answers == ["200", "200"], f"the syncs got {answers}")

"""A plant may open 1,024 files. 400 tablets' connections stall at shift change, and a sound tablet then syncs.

Right: the sync succeeds. With CONTROL=1 only 40 stall.
"""

import os
import socket
import time
from pathlib import Path

from launcher import NodeProcess

import twin
from outcome import reply, verdict

with twin.fleet() as fleet:
    plant, tablet = fleet.enrol("plant"), fleet.tablet()
    program, options = ["prlimit", "--nofile=1024:1024", twin.binary()], ["--api", plant.api, "--listen", plant.address]
    plant.process = NodeProcess(program, plant.data, options, Path(f"{plant.data}.log"))
    twin.until(lambda: plant.status()["ready"], "the plant starts")
    host, port = plant.address.split(":")
    silent = [socket.socket() for _ in range(40 if os.environ.get("CONTROL") == "1" else 400)]
    for connection in silent:
        connection.setblocking(False)
        connection.connect_ex((host, int(port)))
    time.sleep(0.5)
    answer = reply(lambda: tablet.sync(plant))
    verdict(answer == "200", f"the sync got {answer}")

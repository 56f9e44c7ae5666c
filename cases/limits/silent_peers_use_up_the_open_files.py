"""A plant may open 1,024 files. 1,100 connections come to its peers' port and say nothing, as from tablets whose network stalls at shift
change. The plant accepts them until it has no file left. It then accepts no client until their handshakes time out.

Right: peers leave files for clients and the store, as the API's clients do. They take under half, and a hold is accepted.
With CONTROL=1 only 300 connections come.
"""

import os
import resource
import socket
import time
from pathlib import Path

import twin
from launcher import NodeProcess
from nodes import pid
from outcome import given, reply, verdict

_, most = resource.getrlimit(resource.RLIMIT_NOFILE)
given(most >= 2000, "this script may open too few files")
resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))

with twin.fleet() as fleet:
    plant = fleet.enrol("plant")
    program, options = ["prlimit", "--nofile=1024:1024", twin.binary()], ["--api", plant.api, "--listen", plant.address]
    plant.process = NodeProcess(program, plant.data, options, Path(f"{plant.data}.log"))
    twin.until(lambda: plant.status()["ready"], "the plant starts")
    host, port = plant.address.split(":")
    silent = [socket.socket() for _ in range(300 if os.environ.get("CONTROL") == "1" else 1100)]
    for connection in silent:
        connection.setblocking(False)
        connection.connect_ex((host, int(port)))
    time.sleep(1)
    files = len(os.listdir(f"/proc/{pid(plant)}/fd"))
    answer = reply(lambda: plant.order({"kind": "hold", "part": "SN-1", "ref": "H-1", "text": "crack"}))
    verdict(answer == "200" and files < 512, f"with {files} files open, a hold got {answer}")

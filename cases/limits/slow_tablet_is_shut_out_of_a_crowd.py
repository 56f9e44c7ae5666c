"""A plant may open 1,024 files. A tablet syncs over a link with a round trip of a second, and 1,200 others' connections stall.

Right: the sync succeeds. With CONTROL=1 only 40 stall.
"""

# run: by hand

import contextlib
import os
import resource
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import twin
from launcher import NodeProcess
from network import Relay, port
from outcome import reply, verdict

MOST_FILES = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
resource.setrlimit(resource.RLIMIT_NOFILE, (MOST_FILES, MOST_FILES))


class Slow(Relay):
    def pump(self, source: socket.socket, sink: socket.socket, way: str) -> None:
        with contextlib.suppress(OSError):
            while source.recv(1, socket.MSG_PEEK):
                time.sleep(0.5)
                sink.sendall(source.recv(1 << 20))
            sink.shutdown(socket.SHUT_WR)


with twin.fleet() as fleet, ThreadPoolExecutor() as pool:
    plant, tablet = fleet.enrol("plant"), fleet.tablet()
    program, options = ["prlimit", "--nofile=1024:1024", twin.binary()], ["--api", plant.api, "--listen", plant.address]
    plant.process = NodeProcess(program, plant.data, options, Path(f"{plant.data}.log"))
    twin.until(lambda: plant.status()["ready"], "the plant starts")
    link = Slow(plant.address)
    answer = pool.submit(reply, lambda: tablet.sync(link))
    twin.until(lambda: link.pairs, "the tablet dials")
    count = 40 if os.environ.get("CONTROL") == "1" else 1200
    stalled = [socket.create_connection(("127.0.0.1", port(plant.address))) for _ in range(count)]
    verdict(answer.result() == "200", f"the sync got {answer.result()}")

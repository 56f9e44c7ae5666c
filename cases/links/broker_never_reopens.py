"""A damaged index is made again, and wider damage to the log is mended from a peer.

Four plants. Two can only dial out, and name the first as their broker, as spec/networks.md says. The broker's disk loses two
sectors, one in its index and one among old ticks in its log. Its parts are read, so that it meets the damage.

Right: within 60 s the broker answers again and reads every hold. If its process ends instead, it is started again, as the unit does.
With CONTROL=1 the damage is the same, but every plant can be dialled, so none needs a broker.
"""

import os
import random
import socket
import time

import twin
from network import port
from nodes import head_bytes, lose_parity
from outcome import given, reply, verdict, within

SECTOR, HOLDS = 512, 100


def lose_sector(file, offset: int) -> None:
    lose_parity(file)
    with open(file, "r+b") as disk:
        disk.seek(offset // SECTOR * SECTOR)
        disk.write(bytes(SECTOR))


with twin.fleet() as fleet:
    broker, other = fleet.plants(2)
    closed = []
    for _ in range(2):
        closed.append(socket.socket())  # Bound and not listening, as a NAT's port is.
        closed[-1].bind(("127.0.0.1", port(address := twin.free_address())))
        site = fleet.enrol("plant").start(
            broker, other, options=[] if os.environ.get("CONTROL") == "1" else ["--advertise", address]
        )
    given(within(30, lambda: len(site.status()["keepers"]) == 3), "the plants have not all met")

    for n in range(HOLDS):
        other.order({"kind": "hold", "part": f"SN-{n}", "ref": "H", "text": "crack"})
    twin.converge(fleet.nodes)
    (log,) = broker.data.glob("store/log.v*")
    among_ticks = (head_bytes(log) + len(log.read_bytes().rstrip(b"\0"))) // 2
    rng, tablet = random.Random(1), fleet.tablet()
    tablet.record({"kind": "note", "part": f"N-{n}", "text": rng.randbytes(500).hex()} for n in range(25_000))
    tablet.sync(broker)
    given(within(30, lambda: (broker.data / "store/index.checkpoint").exists()), "the index was not written out")
    time.sleep(3)

    segment = max(broker.data.glob("store/index.*"), key=lambda file: file.stat().st_size)
    lose_sector(log, among_ticks)
    lose_sector(segment, segment.stat().st_size // 4)
    for n in range(25_000):
        if reply(lambda: broker.reading(f"N-{n}")) != "200":
            break
    time.sleep(10)
    given("damage" in broker.data.with_suffix(".log").read_text(), "the plant did not meet the damage")

    def is_back() -> bool:
        assert broker.process
        if broker.process.poll() is not None:
            broker.start(other)
        return all(broker.reading(f"SN-{n}")["status"] == "held" for n in range(HOLDS))

    if within(float(os.environ.get("WAIT_S", "50")), is_back, every=0.5):
        verdict(True, "the plant reads every hold again")
    last = broker.data.with_suffix(".log").read_text().splitlines()[-1].split(maxsplit=1)[1]
    verdict(
        False,
        f"a minute later its process still runs, its status gives {reply(broker.status)!r}, and its log ends with {last!r}",
    )

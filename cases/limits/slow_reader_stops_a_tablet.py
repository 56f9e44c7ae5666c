"""Damage is mended from a peer, and a tablet goes on working. S12: a slow client holds up nobody.

On a tablet, `twinlaw trail --json` is piped into a program that takes 200 kB a second. One sector of the lanes that the tablet has fetched is
lost, and a read of another part meets it. The inspector then goes on recording.

Right: within 45 s the tablet takes a patch again, by whatever means; if its process ends, it is started again.
With CONTROL=1 that program is ended first.
"""

import os
import random
import subprocess
import threading
import time

import twin
from nodes import lose_parity
from outcome import given, reply, verdict, within

SECTOR = 512


def take_slowly(pipe) -> None:
    while pipe.read(20_000):
        time.sleep(0.1)


with twin.fleet() as fleet:
    plant, other, tablet = fleet.lone_plant(), fleet.tablet(), fleet.tablet()
    rng = random.Random(1)
    other.record({"kind": "note", "part": "SN-2", "text": rng.randbytes(400).hex()} for _ in range(500))
    other.sync(plant)
    tablet.follow("SN-2")
    tablet.sync(plant)
    (log,) = tablet.data.glob("store/log.v1.*")
    middle = len(log.read_bytes().rstrip(b"\0")) // 2 // SECTOR * SECTOR
    # Equal values would add next to nothing to the log, and the read would then not meet the damage.
    tablet.record(twin.measure("SN-1", "C1", f"10.{rng.randrange(9999)}") for _ in range(100_000))
    tablet.sync(plant)
    assert tablet.process
    tablet.process.terminate()
    tablet.process.wait()
    tablet.start()

    reader = subprocess.Popen([twin.binary(), "trail", "--json", "--data", tablet.data, "SN-1"], stdout=subprocess.PIPE)
    try:
        assert reader.stdout
        given(reader.stdout.readline(), "no trail")
        threading.Thread(target=take_slowly, args=(reader.stdout,), daemon=True).start()
        time.sleep(1)
        if os.environ.get("CONTROL") == "1":
            reader.kill()
        lose_parity(log)
        with open(log, "r+b") as disk:
            disk.seek(middle)
            disk.write(bytes(SECTOR))
        reply(lambda: tablet.reading("SN-2"))
        time.sleep(8)

        def takes_a_patch() -> bool:
            assert tablet.process
            if tablet.process.poll() is not None:
                tablet.start()
            return bool(tablet.record([twin.measure("SN-3", "C1", "10.00")]))

        took = within(float(os.environ.get("WAIT_S", "45")), takes_a_patch, every=0.5)
    finally:
        reader.kill()
        reader.wait()
    given("damaged" in tablet.data.with_suffix(".log").read_text(), "the tablet did not meet the damage")
    if took is None:
        back = within(20, takes_a_patch)
        verdict(
            False,
            f"the tablet ran with no API for as long as the trail was being read, and was back {back} s after that ended",
        )
    verdict(True, "the tablet takes patches")

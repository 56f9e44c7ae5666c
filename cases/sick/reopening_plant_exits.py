"""A plant that opens its store again by itself, to cut out damage, must go on serving.

A plant of two takes orders, and the other is then killed. Its disk loses 4 KiB of the log and a stretch of the index. Reads
find both, and the plant stops serving to open its store again. This is a race, so it is tried with up to 20 fleets.

Right: each time the process lives. Wrong: it exits, because its own port is still in use.
With CONTROL=1 nothing is damaged.
"""

# run: last

import os
import signal
from pathlib import Path

import splits
from _restarts import CONTROL, zero_sector
from entries import hold
from nodes import head_bytes, tell
from outcome import attempt, given, reply, verdict, within

TRIES = 3 if CONTROL else 20

for turn in range(1, TRIES + 1):
    with splits.fleet() as fleet:
        other, plant = fleet.plants(2)
        store, process = plant.data / "store", plant.process
        assert process
        for n in range(120):
            plant.order(hold(f"SMALL-{n}"))
        place = plant.status()["log_bytes"] // 2
        for n in range(120):
            plant.order(*(hold(f"LARGE-{n}-{k}") | {"text": os.urandom(1000).hex()} for k in range(100)))
        segments = lambda: [file for file in store.glob("index.segment.*") if file.stat().st_size > 20_000]
        given(within(15, segments), "the index has no file")
        other.kill()

        tell([plant], signal.SIGSTOP)
        if not CONTROL:
            for at in range(place - 2048, place + 2048, 512):
                zero_sector(log := min(store.glob("log.v*")), head_bytes(log) + at)
            for file in segments():
                for at in range(0, file.stat().st_size // 2, 512):
                    zero_sector(file, at + 4096)
        tell([plant], signal.SIGCONT)

        def is_over() -> bool:
            reply(lambda: plant.call("POST", "verify", b"{}"))
            for n in range(0, 120, 7):
                reply(lambda: plant.reading(f"LARGE-{n}-{n % 100}"))
            return process.poll() is not None or bool(attempt(plant.status).get("recovery", {}).get("cut_at"))

        within(3, is_over, every=0.5)
        if process.poll() is not None:
            words = Path(f"{plant.data}.log").read_text().splitlines()[-1]
            verdict(
                False, f"at try {turn} the plant, which listens on {plant.address}, exits {process.returncode}: {words}"
            )
verdict(True, f"the plant lived through {TRIES} tries")

"""`--start-alone` is given for one start. A plant that later cuts its own log must catch up before it answers.

One of four plants was started once with --start-alone, and has run since. It holds a part, with copies, and takes
many more orders. While it is cut off, its disk loses 4 KiB of the log, at that hold, and a stretch of the index. It finds
both as it is read, and opens its store again by itself, which cuts the log.

Right: it then waits (503), fails the read, or reads the part as held. Wrong: it says that it is ready, and reads the part as not held.
With CONTROL=1 the plant was started without the option.
"""

# run: last

import os
import signal

import splits
import twin
from _restarts import CONTROL, Wires, zero_sector
from entries import hold, revise
from nodes import head_bytes, tell
from outcome import attempt, given, reply, verdict, within


def trial(fleet: twin.Fleet) -> tuple[bool, str] | None:
    wires = Wires(fleet)
    plants = wires.plants(4, options=[] if CONTROL else ["--start-alone"])
    plant = plants[-1]
    plant.order(revise("P"))
    for n in range(60):
        plant.order(hold(f"BEFORE-{n}"))
    place = plant.status()["log_bytes"]
    copies = plant.order(hold("P"))["copies"]
    given(copies >= 2, "the hold has one copy")
    for n in range(60):
        plant.order(hold(f"AFTER-{n}"))
    for n in range(120):
        plant.order(*(hold(f"OTHER-{n}-{k}") | {"text": os.urandom(1000).hex()} for k in range(100)))
    twin.converge(plants)
    store = plant.data / "store"
    segments = lambda: [
        file for file in store.glob("index.*") if file.name != "index.checkpoint" and file.stat().st_size > 20_000
    ]
    given(within(15, segments), f"the index has no file: {sorted(it.name for it in store.iterdir())}")

    wires.split(plant)
    tell([plant], signal.SIGSTOP)
    log = min(store.glob("log.v*"))
    for at in range(place - 2048, place + 2048, 512):
        zero_sector(log, head_bytes(log) + at)
    for file in segments():
        for at in range(0, file.stat().st_size // 2, 512):
            zero_sector(file, at + 4096)
    tell([plant], signal.SIGCONT)

    def has_cut() -> bool:
        reply(lambda: plant.call("POST", "verify", b"{}"))
        for n in range(0, 120, 7):
            reply(lambda: plant.reading(f"OTHER-{n}-{n % 100}"))
        return bool(attempt(plant.status).get("recovery", {}).get("cut_at"))

    assert plant.process
    process = plant.process
    within(30, lambda: process.poll() is not None or has_cut(), every=0.5)
    if process.poll() is not None:
        print("the plant exited as it opened its store again, which is another case")
        return None
    within(10, lambda: attempt(plant.status).get("ready"))
    read = attempt(lambda: plant.reading("P"))
    status = attempt(plant.status)
    return (
        "http" in read or read["status"] == "held",
        (
            f"after a hold with copies: {copies}, the plant has cut_at: {status.get('recovery', {}).get('cut_at')}, ready: {status.get('ready')},"
            f" and the part reads {read.get('code') or read['status']}"
        ),
    )


for _ in range(8):
    with splits.fleet() as made:
        if outcome := trial(made):
            verdict(*outcome)
given(False, "the plant exited every time")

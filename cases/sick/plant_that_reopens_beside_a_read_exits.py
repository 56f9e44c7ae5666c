"""A plant that opens its store again by itself must go on serving.

A plant of two holds 40,000 parts. A client keeps asking it for `verify`, and hangs up after half a second. Its log
loses its end, so it stops serving to open its store again, and fetches the rest from the other. This is a race, so it is done up to 15 times.

Right: each time the process lives. Wrong: it exits with "another process is using the folder". With CONTROL=1 nobody asks for `verify`.
"""

# run: last

import contextlib
import http.client
import os
import threading
from pathlib import Path

import twin
from entries import hold
from outcome import given, reply, verdict, within

CONTROL = os.environ.get("CONTROL") == "1"
TRIES = 15


def ask(plant: twin.Node, method: str, path: str) -> None:
    while not threading.Event().wait(0.01):
        link = http.client.HTTPConnection(plant.api, timeout=0.5)
        with contextlib.suppress(OSError, http.client.HTTPException), contextlib.closing(link):
            link.request(method, f"/v1/{path}", headers={"Authorization": f"Bearer {plant.token()}"})
            link.getresponse().read()


with twin.fleet() as fleet:
    other, plant = fleet.plants(2)
    process, log = plant.process, Path(f"{plant.data}.log")
    assert process
    for n in range(40):
        plant.order(*(hold(f"P-{n}-{k}") | {"text": os.urandom(100).hex()} for k in range(1000)))
    if not CONTROL:
        threading.Thread(target=ask, args=(plant, "POST", "verify"), daemon=True).start()
    for turn in range(1, TRIES + 1):
        plant.order(*(hold(f"Q-{turn}-{k}") | {"text": os.urandom(1000).hex()} for k in range(400)))
        starts, file = log.read_text().count("INFO ready"), max((plant.data / "store").glob("log.v*"))
        os.truncate(file, len(file.read_bytes().rstrip(b"\0")) - 250_000)

        def is_over(starts: int = starts) -> bool:
            reply(lambda: plant.order(hold("R")))
            return process.poll() is not None or log.read_text().count("INFO ready") > starts

        given(within(30, is_over), f"the plant did not open its store again: {log.read_text()[-300:]}")
        if process.poll() is not None:
            verdict(
                False, f"at try {turn} the plant exits {process.returncode}: {log.read_text().splitlines()[-1][:43]}"
            )
    verdict(True, f"the plant lived through {TRIES} tries")

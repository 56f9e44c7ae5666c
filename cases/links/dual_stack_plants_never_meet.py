"""Plants find each other from one --peer. With four or more plants, one dead plant costs no receipt its copies.

Five plants on a network with both IPv4 and IPv6, and no firewall. The first listens on both. The others listen on 0.0.0.0, as the
default and the sample unit have it, and reach the first over IPv6, as they do if its name has such an address. The first then dies.

Right: within 40 s another plant's hold has two copies or more, and the plant is in touch.
With CONTROL=1 they reach the first over IPv4.
"""

import os
import time

import twin
from network import port
from outcome import attempt, given, verdict, within

HOST = "127.0.0.1" if os.environ.get("CONTROL") == "1" else "[::1]"

with twin.fleet() as fleet:
    first = fleet.enrol("plant")
    first.start(options=["--listen", f"[::]:{port(first.address)}"])
    others = [fleet.enrol("plant") for _ in range(4)]
    for plant in others:
        plant.start(f"{HOST}:{port(first.address)}", options=["--listen", f"0.0.0.0:{port(plant.address)}"])
    lyon = others[-1]

    def copies() -> int:
        return attempt(
            lambda: lyon.order({"kind": "hold", "part": "SN-1", "ref": str(time.time()), "text": "crack"})
        ).get("copies", 0)

    given(within(30, lambda: len(lyon.status()["keepers"]) == 4 and copies() >= 2), "the plants have not all met")
    time.sleep(3)
    first.kill()
    time.sleep(10)
    if within(30, lambda: copies() >= 2 and not lyon.status()["out_of_touch_with"], every=1):
        verdict(True, "the other four go on together")
    status = lyon.status()
    tried = [peer["address"] for peer in status["peers"]]
    verdict(
        False,
        f"40 s after one plant of five died: copies {copies()}, out of touch with {len(status['out_of_touch_with'])}, dialling {tried}",
    )
